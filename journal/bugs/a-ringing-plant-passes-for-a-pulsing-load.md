# A user's plant that keeps ringing passes for one with a pulsing load

**Mended in 0.5.0:** [the plant now returns its loads](../loads-on-record.md). What follows is how it stood before.

**Open.** The built-in plant, put behind the interface for users' plants, showed it. A drive behind an inductive line rings between 0.54 and 1.46. `safe` is `broken` either way, but behind the interface `agreement` was `not_exercised`, and the cause was `weak_lines`.

**Cause.** A user's plant may have loads that the scenario does not state. The judge takes all current that the stated lines and loads do not account for as such a load, round by round, and gives those values to its load flow.

**Tried and undone.** I gave the load flow only what had lasted for over 3 rounds, and the cause became `step`. A model that tested this ran the other world, a real overload in every second round. The controllers were blamed for it, and `agreement` broke falsely.

**What is left.** `agreement` is still `not_exercised`, so a gate that asks for it fails, but it is not `broken`. Any series of voltages is also that of a plant with no dynamics and a load that pulses just so, and that world must not break the promise.
Bounding the ringing's current by the stated capacitors and inductors was weighed and not built, since a real load that pulses near their resonance would then break `agreement` falsely. It needs a way for a plant to tell its own loads.

**Tests.** `test_a_plant_that_rings_leaves_the_very_records_of_one_whose_load_pulses` runs both worlds, and their tables are equal. So no judge of those records can tell. The other world is `test_a_load_that_really_pulses_can_be_an_overload`. The expected failures are `test_its_lines_are_not_called_weak_for_that` and `test_a_grid_that_keeps_ringing_breaks_agreement`.
