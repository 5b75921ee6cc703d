# A resume in strict time kept controllers down while the grid ran on

A model that tested resumes sent SIGTERM just before a load step. The run then broke `safe`, which it holds without the signal. In another, a brief event "was not simulated".

**Cause.** The controllers of a later epoch started in turns, over up to 100 rounds. That dates from a time when a host rejoined neighbors that were running, and each handed it the whole board.

**Fix.** All start in their plant's first round, and the turns are gone. A whole island now restarts together, which costs about as much as round 0. On the virtual engine, a controller's first 50 rounds took 36 µs each at the start and 16 after a restart with 24 controllers, and 47 and 49 with 100. A host that cannot hold strict time then has measured faults, as at a start. This was not tried on a crowded real machine.

**Test.** `test_in_strict_time_too_the_controllers_go_on_in_the_same_round_as_their_plant`
