# A bus table far past the limit was read whole before it was refused

Found by a model that tested the reading of tables. Five million rows ended in a MemoryError.

**Cause.** The buses were counted only after every row had been built.

**Fix.** A file of buses, lines or links is refused by its size above 64 MiB, and as it is read at 100,000 rows. The limit is not
1,024 rows, as rows may add to one bus or be out of service.

**Test.** `test_a_table_far_past_the_limit_is_refused_before_it_is_built` in `tests/scenario/test_misread_tables.py`.
