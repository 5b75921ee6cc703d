# An isolation that a neighbor had heard of came back only as `suspect`

A model that reviewed the controller found it, and it stood as an expected failure. A liar with long evidence was isolated, and its accuser lost its disk
2 to 4 rounds later. The neighbor had only the bare record, which had been sent ahead, so the evidence was gone and the liar stayed `suspect` for good.

The bare record went ahead because a long proof took six datagrams, one piece each, which delayed the island in leaving the liar out.
Now a record leaves its accuser only whole, so whoever has heard of it can get the evidence from a second node. To keep the deadline, a node's own long proof takes
all the room of a datagram, which makes two datagrams of six, and is sent again in every round until the neighbor lists it.

My first form waited three rounds before sending again, like any record. At 19% loss, four such liars then took 26 rounds to be left out, where the kept test allows under 25.
That form also passed the expected failure about 30 slanderers, by luck: the final one still breaks that promise on 6 of 8 seeds, against 8 of 8 before.

The tests are `test_an_isolation_that_a_neighbor_heard_bare_comes_back_in_full` and `test_nobody_hears_of_an_isolation_before_its_evidence_has_left_the_accuser`.
The cost is that those few datagrams exceed 1,400 bytes, and so are fragmented. Evidence is still lost if every node that has it loses its disk at once. The liar then stays `suspect`.

## Evidence that is on no disk any more (open)

`test_an_isolation_outlasts_every_disk_that_had_its_evidence` shows what is left. On a chain of 18 nodes, the accuser and both of its neighbors had to lose their disks together, within a few rounds of the isolation. My first tries never showed it, because I had spared the liar, which had turned honest and handed the evidence back.

We tried calling the liar `hijacked` on the bare record. `durable` then broke in both of two runs, as no store has the evidence. If relays passed on only whole records, the same loss would leave the liar `trusted`, which is worse than `suspect`. A liar that lies again is isolated on new evidence.
