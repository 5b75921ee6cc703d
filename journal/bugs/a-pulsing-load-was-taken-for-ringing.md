# A pulsing load of a user's plant was taken for ringing

A plant drew a load that pulsed within 20 rounds, and did not return it. The run was `broken` on `agreement`, although the controllers had done nothing wrong.

**Two worlds.** `test_only_its_own_loads_tell_a_plant_that_rings_from_one_whose_load_pulses` has a plant that rings, and one whose load draws the same currents by the clock. All their rows are equal, so no rule on the rows can tell. Only the plant knows.

**Fix.** The records now say whether it has spoken: `own_loads` has NaN where it has not. A plant that returns a list of its loads, even of zeros, vouches for the rest, and a grid that rings is `broken`. For any other, a failure beside a fast current that no load explains is inconclusive, and the verdict names what to return.

**Cost.** A plant that returns nothing and truly rings is now inconclusive. It never passes.
