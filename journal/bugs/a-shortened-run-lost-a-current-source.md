# A shortened run lost a bus's negative `load_a`

Found by a model that tested the fixes. The bus also had a generation, and a load profile that began only after the shortened end.

**Cause.** A one-row series keeps such a bus's generation apart when the scenario is read again. It held only `load_kw`, and a series replaces the whole load.

**Fix.** The row holds the current's power too, and then lies in the last round.

**Cost.** In that one round the source gives a constant power, not a constant current.

**Test.** `tests/scenario/test_plain_tables.py::test_a_shortened_scenario_keeps_a_constant_current_beside_a_generation`.
