# A stall of up to 10 rounds made healthy nodes hold

A model that tested the core found it, by freezing a whole live run for about 100 ms. So short a stall is no fault, but nodes marked each other `stale`, became `degraded` for a moment, and broke `agreement`.
It also hit 2 of 10 strict Tarnvale runs under load. There one node emptied its socket, lost its core for 10 rounds, and then ran the round that was due on those old datagrams.

A neighbor stayed in use for 7 rounds after it was last timely, and that was noted only in rounds that the node ran. So the stall itself used the grace up.

## What failed

| rule | result |
|---|---|
| What a neighbor had sent until the stall counts as timely for its 10 rounds. | Late messages got that credit too. On slow links, one skipped round put the hold off to 27 rounds. It was undone. |
| Only the newest message's age counts (on paper). | A link that is 11 to 16 rounds slow is never `stale`. |
| The grace is counted in rounds that the node runs (on paper). | It keeps the promise as written, but one stall on a slow link again makes 27 rounds of the clock. |
| The age of the last timely message, alone (on paper). | Behind a delay of 5 rounds that age reaches 22, since what is under way stalls with its sender. Two stalls in a row fail on any link. |

## The rule

Everything is measured from the last message that was *seen* to be timely, so a late one never earns time by itself.

1. The neighbor is in use until that message is 17 rounds old, as before.
2. It is also in use until the node has run 7 rounds since the message came. With one stall of 10, that is 17 rounds of the clock.
3. While newer messages come, although late, the message's own delay is added, up to the 3 rounds that the hold's deadline has to spare. This is for a stall of the sender alone.
4. In the same case, stalls that add up to over 10 rounds are not counted. Without this, a second stall during the first messages' flight failed behind a delay of 5.

## What is left

A sender that stalls alone for the full 10 rounds, behind the slowest link that connects (5 rounds), is `stale` for one round. Its last timely message is then 21 rounds old.
A liar on a perfect link can give the receiver the very same datagrams in the same rounds, and there the judge demands the hold by then. A real network would have delivered what was under way.
`test_and_so_does_the_longest_stall_behind_the_slowest_link` runs both worlds. The judge does not excuse that hold, since slow code makes the same stall.
The expected failure is `test_nor_does_the_longest_stall_behind_the_slowest_link`. Losses on both sides of a stall shorten the margin too, as they do without one.

A delay spike does the same without a stall. On a link that is 45 ms slow, a spike of 50 ms makes messages 11 rounds old, which is late. Ten such rounds are no fault, and leave room for three losses beside them.
At 20% loss, with a spike in 1% of the rounds, a pair held twice in 40,000 rounds. It never did with spikes of 40 ms, or of five rounds. The expected failure is `test_a_spike_on_a_nodes_only_link_which_is_slow_and_lossy`.
