# A rectifier and a battery at one bus became one battery

Found by a model that tested the tables. Once the 5 kWh were used up, the mains gave nothing either.

**Cause.** Rows that add to one bus were compared only in the keys that both had.

**Fix.** Two rated rows must state the same keys of a converter, as was already asked of their limits. A bus has one converter, so the refusal asks for a bus for each.

**Cost.** A `droop` that only one row states is refused too, as the other row might mean the default.

**Test.** `test_what_only_one_converter_at_a_bus_has_does_not_spread_to_the_other` in `tests/scenario/test_table_data_sheets.py`.
