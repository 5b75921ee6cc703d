# A further table of buses lost a battery's or a relay's settings

A model that tested users' tables found it. `initial_soc` in a second table vanished unless the same row repeated `capacity_kwh`, so nearly empty batteries began half full, and the run was `held`. Reading the code showed the same for a converter's data sheet in a table with an empty `rating_kw`.

**Cause.** A column may be filled down past the equipment that it is for. That rule was applied to each row, before the rows of a bus were joined.

**Fix.** Such settings are set aside, and attached once all tables are read. Two that differ are refused.

**Test.** `test_a_setting_finds_its_equipment_in_another_table`, and the one after it.
