# `compare` gave advice that it refused, and `--json` printed control characters

A model that tested the tools noted both as leads. On a rig's run, `compare` advised `--set`, which it refuses for folders. It now names the folder's
`scenario.toml`. JSON lets C1 controls and the marks of text direction stand, and a terminal obeys them. They are now escaped, which changes no value.

The tests are `test_a_rigs_run_is_refused_with_advice_that_works` and `test_json_holds_no_character_that_a_terminal_obeys` in
`tests/tools/report/test_compare.py`.

A third lead was that `compare` exits with 0 beside broken promises. That stays, as for `report`: the promises that an attack breaks are its result.
The release did so on purpose, and scripts may count on it, but its table of statuses named no exception. The manual now does. `test_a_broken_promise_is_the_result_and_no_failure` shows it.
