# What the mends of today's hosts ask of the ledger

These cases came up while [today's protocol was mended](held-means-that-it-ran.md). Each is either still open, or closed only by making the run inconclusive.

| case | today | what the ledger needs |
|---|---|---|
| A signal to all hosts of an open-ended run | Host 0 stops the run, and the others leave. The gathering guesses from the clock that their islands were meant to end. | An owner that leaves an open-ended run ends its islands where they are, once a stop is entered. A stop must not wait for a new owner. |
| A host is drained after its last round | It hands its log to host 0. | Its disk may go at once. So leaving waits until other disks have its segments, also if its backups leave in the same moment. |
| A killed host loses its disk | If it had the whole island, its isolations are lost, and the run is inconclusive. | Segments carry a store's changed pages. Whole stores would grow with the square of the isolations. Restored stores count as the same disk, so that the judge asks for them. |
| Hosts leave, and rejoin a replacement for host 0 | The old machine still counts their votes. | No vote may be handed over in advance. |
| A disk is restored from an image, beside the original | Both pass for the first host 0. | A disk's identity can be copied, so two voters may claim one. |
| A machine that was replaced gives a `stop`, or fails | That ends the run. | An order or a failure names its writer, and a fenced one enters neither. |
| A break is announced, and a stop or a takeover voids its round | The run is inconclusive. | A break is shown only once it is entered, and the verdict names a void one. |
| A host wakes from a suspend | Its stop is dated by `CLOCK_BOOTTIME`. | A stop names no round of the wall clock. Each owner logs where it obeyed. `--wait` must not run out during the waiter's own suspend. |
| An order reaches a node only when its event is over | The run is inconclusive. | The owner runs it late, or time waits for the order. With `--spread`, a helper that is cut off can still miss one. |
| An event falls wholly into a helper's outage | The run is inconclusive. | It stays so, unless the event is put off: a helper's failure does not stop the plant. |
| A host freezes in strict time | Over 2 s in all is inconclusive, also on one machine. | No takeover happens within `--wait`, so that stays unless the grid's time stops too. |
| `gather` runs on another node of a shared folder | A record lock keeps it out, if the mount has locks. | It must fence the writers or only read. It must never rename over a file that a writer may have open. |
| A log comes after the first verdict | The run is judged again, and the feed lacks its news. | The verdict names the end of each log, so the feed can be completed from just those. |
| The virtual repeat of a run | It adds the measured faults as events. | A takeover is a restart of all controllers in no time, and a `crash` event lasts at least a round. |
