# What a missed stop still does (open)

[An earlier mend](host-0-told-news-from-after-a-stop.md) left three bugs open. The two in the feeds [are mended](a-stops-end-was-guessed-from-the-wall-clock.md).

**A host that is cut off until the others have ended runs on.** Nobody is left to tell it. `test_a_stop_ends_a_host_that_was_cut_off_until_the_others_had_ended` runs that world, and is expected to fail.
`test_a_host_runs_on_if_the_others_were_killed_while_it_was_cut_off` runs the same with a kill in place of the stop. The host hears nothing from the cut on in either, and finds a closed port afterwards. In the second it must run on, so no rule of its own can end the first.
Only the others could, by never exiting while any host is silent. Then each host that is lost for good would hang the command.

If two hosts are cut off together, each is the other's backup, so their feeds go on too.
They can then tell of a break that the verdict lacks. I let any logged break void the stop for its cell, as an injected event does. A model that tested this got a false `broken`, and it was undone: a spread island whose other controllers had obeyed the stop was overloaded for that reason alone. A mend has to leave out such cells, and breaks that nobody was told of. The expected failure is `test_a_stop_takes_back_no_break_that_a_host_may_have_announced`.

**Such a break now leaves the run inconclusive,** and the verdict names it. That needs no rule for which cells the stop may have spoiled. It holds for each break whose round a backup had confirmed, since only those are announced. The test passes in that form.
