# A late order is moved once

## The problem

Three rules dealt with an order that reached its owner late. One moved the start of an event that sets something, one moved the end of an event that was already over, and the fork server moved both again. Gathering then inferred what had run from four kinds of observation.
A model that reviewed the design showed that a `cut` of 800 rounds ran for 153, with status 0. A hijack that came after its reinstatement never ran.

[The earlier design](an-order-that-is-passed.md) kept the start because a part of the event might have run in skipped rounds. [No round is skipped](no-round-is-skipped.md) any more.

## The design

The owner gives the whole event new rounds, half a lead ahead of its workers, and logs them as one `Scheduled` record for each island. Checkpoints carry that, so every later epoch has the same rounds. Gathering puts them in place of the listed ones before it looks at anything else.

| question | choice | why |
|---|---|---|
| Begin in the next round, or some rounds on? | 25 rounds on, or 0.15 s if that is more | With no margin, a round that passed during the posting made the event a round short. |
| Schedule it again if its round turns out to be void? | No | A record in a confirmed segment is as good for the next owner, and one in any other segment is gone with it. |
| Move all later orders too? | Only those of the same nodes, and only while the first is yet to begin | That keeps a hijack and its reinstatement as far apart as they were. An operator who has seen the hijack begin means the round that was confirmed. |
| A late hijack meets a reinstatement of the file. | It ends there, or begins after it if under 50 rounds would be left | A hijack without an end is listed as lasting until that reinstatement, so it must not simply be pushed past. |

## What is left

- The inference in gathering stays, for stored logs of older releases and for an owner that stalls between reading the clock and posting.
- An attack that begins within 10 rounds of a restart is still prolonged, since no controller lies while it joins.
- An order that its owner reads only after its island's last round does not run, and the run is inconclusive. The owner could hold back its last rounds until it has read the ledger, and run them again. I did not build that: the event would get only the run's last few rounds.
