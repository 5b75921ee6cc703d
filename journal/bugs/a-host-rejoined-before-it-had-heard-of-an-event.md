# A host rejoined without a confirmed event that it could have had

It was a known issue. A host that came back awaited the orders only of those hosts that had answered its first question, and it stops asking that once one has told it the time. If the only two hosts with an event were a few seconds slower, it ran without the event, and the run was inconclusive.

**Mend.** It awaits every host until that has given its orders or cannot be reached. A dead host costs nothing, one that is cut off 1.5 s, and a frozen one 5 s.

**What stays.** A host that reaches no holder cannot carry the event out. `test_a_host_that_rejoins_while_it_is_cut_off_does_what_was_confirmed` runs two worlds, with an event and without. The host has the same disk and hears nothing in both. If it runs, it lacks the event in the first. If it waits, the event does not happen either, and in the second a sound island stays dark, for good if the others are dead. So it runs, and the first world is inconclusive. `inject` names such a host when it confirms the event.
Nor can an event outlast both disks that have it. Asking for three would refuse every event on two hosts.

**Test.** `test_a_host_that_rejoins_awaits_the_orders_of_hosts_that_are_slow_to_answer`.
