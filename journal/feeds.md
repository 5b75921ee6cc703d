# Feeds for operators

An operator could learn of an isolation from the terminal or the live page, but no tool of theirs could. Only the last design was built.

| design | |
|---|---|
| A command that follows the run's segments, as the live page does | Host 0 would copy and decode every row of the fleet for the sake of a few lines, and a command started late misses a short run. |
| Always write a file into the run folder | It grows without a bound in a soak that has a budget. |
| **Each host picks out its own news, and host 0 listens, as it did for isolations** | The work grows with the news. Metrics are sums over the same lines, so the two cannot disagree. |

Marks are read from the notes in the launcher, four times a second, so a round pays nothing.

Listening had to become exact. After any broken connection host 0 had asked for everything again, since the terminal names each node only once. A counter would have counted it twice. Each start of a host now has a name, and numbers its news.
A host had also kept all of its news for ever. It now keeps 20,000 pieces, and host 0 says how many it has missed.

`fault` lines are observations, and not the verdict's measured faults. Those are derived by each island's judge, some 256 rounds later, and can change when a late log comes. An operator wants to hear at once that a process was killed.

## Stalled readers, and a host 0 that restarts

A stalled reader's lines wait in memory. After the verdict, the command gives up on a reader that takes nothing for 5 s, and says how many lines it missed. Lines come a second later for each 100 hosts.

A host 0 that restarts tells the other hosts' news again from their starts, so it has what happened while it was away. Of a host that is gone too, and of its own earlier start, it tells only the last 10 s. A resume on one machine tells only what follows it, and any broken promise.
