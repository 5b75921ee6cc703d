# A live crash let a program shut down in order

A model that tested firmware saw a program run its shutdown code in 15 of 20 live crashes, and in no virtual one.

**Cause.** Its input and its keeper's leash were closed together, so the end of the input raced the keeper's SIGKILL.

**Fix.** The keeper holds the input open too, and lets go only when it is told that the run is over. This also covers a run that gets SIGKILL, where no order of closing could help.

**Test.** `test_a_crash_does_not_look_like_the_runs_end_to_a_program` stops the keeper, so that it loses the race.
