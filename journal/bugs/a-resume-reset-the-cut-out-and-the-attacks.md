# A resume reset the cut-out and the attacks

A model that tested resumes saw a liar disconnected after 730 rounds in place of 404. By the code, each attack also forgot its tape, its level and its random stream.

**Cause.** Both live in the controller's process, and only the controller's store was logged.

**Fix.** Their fields go into the log with the store's pages. That costs a hijacked node 25 to 110 µs a round, in a run that can go on.

**Test.** `tests/together/test_restarted_attacks.py` and `tests/engine/live/test_live_exact_resume.py`
