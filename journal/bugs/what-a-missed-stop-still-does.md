# What a missed stop still does (open)

[An earlier mend](host-0-told-news-from-after-a-stop.md) left three bugs open. The two in the feeds [are mended](a-stops-end-was-guessed-from-the-wall-clock.md).

**A host that is cut off until the others have ended runs on.** Nobody is left to tell it. `test_a_stop_ends_a_host_that_was_cut_off_until_the_others_had_ended` runs that world, and is expected to fail.
`test_a_host_runs_on_if_the_others_were_killed_while_it_was_cut_off` runs the same with a kill in place of the stop. The host hears nothing from the cut on in either, and finds a closed port afterwards. In the second it must run on, so no rule of its own can end the first.
Only the others could, by never exiting while any host is silent. Then each host that is lost for good would hang the command.

**Two hosts that are cut off together** are each other's backup, so their feeds go on. They could tell of a break that the verdict then left out, as it came after the stop.
No stop takes back an injected event that may have been confirmed, and a logged break now counts in the same way: the stop does not end that cell. Logging which breaks were really told was weighed, but a host can fail between the telling and that note.
The cost is that a break after the stop makes the run `broken`, even if nobody was told of it. The test is `test_a_stop_takes_back_no_break_that_a_host_may_have_announced`.
An isolation or a mark of those rounds can still be in such a feed, and is then only in the logs.
