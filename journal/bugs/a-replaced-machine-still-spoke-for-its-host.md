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
The hosts and the gathering must void a stop by one rule, so the stop itself has to name its start. The expected failure is `test_nor_does_it_stop_the_run`.

## Two machines of host 0 (open)

The old host 0 hears just what it would if host 1 had died, and that run is to be `held`. The other side hears just what it would if host 0 had died, and must then tell a proven break. So one of three promises has to go.
Taking the tie from host 0 would leave every run that loses one of two hosts inconclusive. It would not be enough either: of three, the old machine can have a majority while its replacement finds a break with the third host. Nothing was changed. The expected failure is `test_host_0_and_its_replacement_never_both_win_the_vote`.
