# A one-round lie that meets its observer's reinstatement goes uncaught

**Open.** A model that reviewed the controller found it. No rule can mend it while both ends hold a link's key.

`test_a_lie_under_the_old_key_is_just_what_the_observers_own_malware_could_leave_behind` runs both worlds, and the observer gets the same bytes in each.
In one the neighbor lied, and `caught` asks for its isolation. In the other it is honest, and `stale` forbids that. Only a signature on every message would tell them apart.

The verdict stays `broken`. The xfail is `test_a_lie_of_one_round_is_caught_although_its_observer_is_reinstated_as_it_arrives`.
