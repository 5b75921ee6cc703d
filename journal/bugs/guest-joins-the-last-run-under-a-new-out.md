# In a loop of runs, a guest with a new `--out` joined the run that it had just left

A model that tested the hosts found it, with the same `--timeout` on both hosts. The guest left first, and was back while host 0 finished. It joined as a replacement on an empty disk and exited with 0, and the next run waited for it in vain.

Only host 0 compared `--out`, since hosts may name theirs differently. A guest with a new folder now looks for its part under the name of host 0's `--out`. If it left that very run, it waits for the next roll call.
Host 0 also waited longer for a host that answered without being in the run. It now counts that one as silent.

The test is `test_a_guest_that_has_left_takes_a_new_out_for_the_next_run`.
A guest whose earlier folder is gone, or had another name than host 0's, cannot be told from a replacement. It rejoins, and says so. With other options, it is refused for as long as the old run lasts.
