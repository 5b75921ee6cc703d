# Ctrl-C in a step lost rounds

A model that tested stepping interrupted its loop after 600 rounds, and `finish()` judged none.

**Cause.** The exception ended the island's generator before its rounds were logged.

**Fix.** The signal waits for the round's end, as under `run`. A second one does not wait, and the next step then raises.

**Test.** `test_ctrl_c_comes_between_two_rounds_and_loses_none`.
