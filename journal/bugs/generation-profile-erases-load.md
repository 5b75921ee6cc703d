# A generation profile erased the load of its bus

Found by a model that tested the reading of tables. A shop with 30 kW of load and a roof drew only the roof's negative kW. A load
profile erased the generation likewise.

**Cause.** A bus had one net `load_kw`, and both kinds of profile replaced it.

**Fix.** A bus has `generation_kw`, and a series can drive it. `scenario/generation.py` keeps the two apart wherever a bus has
both. A bus that only generates still has a negative load, so its resolved scenario is as before.

**Test.** `test_load_and_generation_at_one_bus_are_kept_apart` in `tests/scenario/test_misread_tables.py`.

**Cost.** Two new keys in a run's `scenario.toml`. Older folders have neither, and mean what they meant. **Rejected.** Summing
both into one series needs no new key, but a `load` event would then scale the sun too. Keeping them apart everywhere would have
made a `load` event at a PV bus, the one way to script a cloud, do nothing.
