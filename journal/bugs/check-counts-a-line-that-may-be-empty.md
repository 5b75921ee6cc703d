# `check` said that a false voltage would be named, and a lie of 5% went unnoticed

Found by a model that tested the connectors, at 5 of about 500 converters. Its offers of links also promised more than a second `check` confirmed.

**Cause.** A line shows a lie only while it carries current. `check` took that current from equal shares, which the ammeters' errors shift. The offers counted every line.

**Fix.** A line counts by its current less the most that those errors can take from it, and the offers use the same rule.

**Cost.** `check` calls fewer converters named. It still takes the lines' resistances as stated.

**Test.** `tests/tools/check/test_check_names.py`.
