# A gate passed although its profile's peak fell into a host's outage

A model that tested live runs found it. A profile overloaded an island for 60 rounds, which gave status 1. With that island's host killed before the peak, the status was 0 and the gate passed. The same peak as `load` events gave 3 or 4.

The rules on what an outage leaves untested looked only at events. They now treat each change in a profile as they treat an event. A row that repeats its value changes nothing, and does not count.
So an island with a dense profile is inconclusive if its host stays away, and fails a gate after any outage of its plant.

The test is `test_a_change_in_a_profile_is_due_like_an_event`.
