# An open line was closed if its state had another heading

A model that tested users' tables found it. Under `Switch status`, `is_open`, `Normal`, `to_status` or `connected2`, an open tie was simulated as closed, and a sagging site was `held`.

**Cause.** Unread columns were refused only if they were powers or counts.

**Fix.** The headings with one meaning are read. Any other column is refused if a cell says `open` or `out of service`, or if its heading names a state and a flag in it would open something. `Normal` and `Position` are refused and not read, as a table may have several such columns.

A second model then got `Switch` with `on` and `off`, `Breaker` with `NC` and `NO`, and `tripped` past my first list, and had `Reactive power (kvar)` refused for its "active". One unknown word no longer clears a column, and numbers with a unit are no state. A third model found that `Status (A)` then passed for a current, and added `N/O` and contactors. A list of words will never be whole, so a column in another language still passes, with its note.

The edges of a GraphML file had the same hole, and get the same rule.

**Tests.** `tests/scenario/test_nothing_dropped.py`.
