# Beside a large converter with a dead ammeter, the others took hundreds of rounds to restore the mean

A model that tested the controller found it. The faulty node waits, so its converter holds the old voltage. To move the mean, the small ones must all change their shares together,
and the old aim pulled each of them back as hard as the lift pushed.

[Checking the aim against the neighbors](screened-never-leaves-start-up-sag.md) removes that pull, but it was off wherever a neighbor did not steer. A neighbor that doubts its own sensors is now simply left out of the check.
The test is `test_the_mean_is_restored_in_time_beside_a_large_converter_with_a_dead_ammeter`. A large converter that is frozen by its disk still switches the check off at its neighbors.
