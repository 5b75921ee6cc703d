# A replaced machine still spoke for its host

A model that tested the core found three forms.

1. An old machine woke up, was told of its replacement, and left. Host 0 kept that as the host's vote. Cut off much later, it said `held`, while a stand-in said `broken` with the replacement's vote.
2. An old machine failed, or got SIGTERM, while it was cut off. When the cut healed, its stop ended the run on all hosts, and its failure made that inconclusive.
3. Of two hosts, a cut-off host 0 said `held`, and its replacement said `broken`.

**Cause.** Votes and orders went by a host's index alone.

**Mend.** Two machines of one host have two addresses. A host's leave now counts only from the address that last joined. The gathering leaves out a failure from after the next start's first round.
Numbering the starts was weighed. But a start calls before it has a first round, and a number from the clock could shut a true successor out.

**Tests.** `test_a_machine_that_was_replaced_gives_no_vote` and `test_a_failure_of_a_start_counts_only_until_it_was_replaced`.

## Its stop still ends the run (open)

I had the hosts take no order from a former address. A model that tested this found it worse than the bug, and it was undone. The old machine's last segment still reached a backup, so the gathering ended the run at a stop that the hosts had ignored. An overload after that was left out, and the run was `held`. A host that had restarted since the move also took the stop as before.
The hosts and the gathering must void a stop by one rule, so the stop itself has to name its start. The expected failures are `test_nor_does_it_stop_the_run` and, with real hosts, `test_the_failure_of_a_replaced_machine_ends_no_run`.

## Two machines of host 0 (mended unless the old one has a majority)

`tests/engine/cluster/test_two_verdicts.py` runs two worlds. In both, the last host falls silent in round 245 of 280, and host 0 gives its verdict. In one, that host is lost for good. In the other it goes on, breaks `stale`, and is joined by a replacement for host 0, which says `broken`.
Host 0 hears the same in both, so no rule gives it `held` in the first and not in the second.

| rule | outcome |
|---|---|
| Host 0 wins a tie, as before. | One cut is enough: of two hosts, a host 0 that reaches nobody says `held`. |
| **Host 0 needs over half of the hosts.** | Chosen. The false pass now takes a replacement beside a minority, while most hosts are still with the old machine or have left it their votes. |
| Host 0 needs the end of every log. | It closes the second world, and no run that loses a host is `held` any more, even one of 20. |
| A replacement needs a majority for its verdict. | Not built. It hides a proven break, and leaves `held` as the only verdict. |

**Cost.** A run that loses exactly half of its hosts for good, such as one of two, is inconclusive until `gather`. So is one of two hosts whose guest has left, if host 0 restarts afterwards.
I ran the cluster's and the live tests with two hosts, and logged each tie. Eight met one. Five lose a host and now gather before they check the same outcome, and two have an outcome that does not depend on it.

**What failed.** The eighth showed a regression. A guest that had left, and was waiting for the next run, took its vote back merely by asking which run there is. The tie had hidden that. Only a host that names the run takes its vote back now.

A model that tested the mend found two more cases, which are open.

- Of two hosts, a guest leaves, and rejoins while host 0 is cut off. Host 0 still has its vote, so it says `held` beside a replacement's `broken`. It hears just what it would if the guest had left for good.
- A guest leaves, and its rejoin fails before its first round. That try has taken its vote back, so a run on two hosts is inconclusive until `gather`. The failed start could hand the vote in again, but one that meets the roll call of the next run must not. That was not built. `test_a_guest_that_has_left_still_counts_after_a_failed_rejoin` is expected to fail.

That model also reviewed the changed tests, and found two weaker than before: they took any status from the run itself. They now ask for 3, with the missing host as the only reason.
It judged that the change should ship, narrowly. I weighed undoing it, since it costs the status 0 after an ordinary fault and closes only the plainest case. But that costs one `gather`, and the other is a wrong verdict.

**Tests.** `test_host_0_and_its_replacement_never_both_win_the_vote` and `test_host_0_does_not_hold_a_run_that_its_replacement_finds_broken`, which is expected to fail with three hosts.

With three hosts it is [mended since](../held-means-that-it-ran.md#one-machine-decides), and the second test is `test_of_host_0_and_its_replacement_only_one_decides`.
