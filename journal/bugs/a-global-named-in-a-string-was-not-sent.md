# A global that a cell's class names in a string was neither sent nor watched

Found by a model that tested the connectors. With `globals().get("LIMIT", 1)` a live run used the default in silence, and with pandas' `"share > @LIMIT"` it failed. A sweep resumed after a change of `LIMIT`.

**Cause.** cloudpickle takes only the globals that the code itself names.

**Fix.** A script's function also takes those that follow an `@` in its strings, or in the global strings that it uses. If it calls `globals`, `eval` or `exec`, every word in those strings counts.

**Cost.** A name that is worked out, or comes from an option, is still not found. Sending all of a notebook's globals would bar every resume. The manual says so.

**Test.** `tests/firmware/test_plug_in_globals.py::test_a_global_that_a_cell_names_in_a_string_arrives_and_is_watched`.
