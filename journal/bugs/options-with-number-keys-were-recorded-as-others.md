# Options with numbers for keys ran as given, but were recorded with strings

Found by a model that tested the connectors. The run's own scenario, a saved file and `compare` then ran another experiment in silence.

**Cause.** TOML's keys are strings, and the encoder converts others.

**Fix.** Such options are refused, as those that hold `None` are.

**Cost.** A script that gave such keys must give strings. Converting them at once would have changed its result in silence.

**Test.** `tests/firmware/test_plug_in_globals.py::test_options_whose_keys_a_run_folder_would_change_are_refused`.
