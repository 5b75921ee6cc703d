# The commits of a node that is mostly paused go unchecked (open)

A model that read the code suspected it. I reproduced it with the controller that commits another value than its setpoint: paused for 9 rounds in each 12, it is `held`. Only a bug in gridsieve's own controller could do this, since no policy or program commits.

**Cause.** A commit must be a setpoint of the last 200 rounds. A write that was out during a pause can hold an older one, so the judge passes over a node that missed more than 100 of those rounds.

| attempt | with the sound controller |
|---|---|
| Check every commit. | No false break in 60 virtual runs with long pauses, but one in 2 of 18 live runs. |
| Pass over only a single pause of more than 100 rounds. | A false break in 1 of the 18. Its pauses took 100 rounds each, with 1 to 4 rounds between them. |

Neither was kept. The window would have to count the rounds in which the node ran, and so outlast the judge's history of 256.

**Test.** `test_a_node_that_is_mostly_paused_must_still_commit_its_own_setpoint` is expected to fail.
