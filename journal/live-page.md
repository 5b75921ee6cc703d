# The live page

**Problem.** Show 1,000 controllers within half a second, for under 5% more CPU, and let no browser delay a round.

**A process of its own, fed by the log.** A thread in the launcher would share Python's lock with the code that kills and pauses
controllers on schedule, and checking evidence takes that lock for long. The server instead reads the segments that the run writes
anyway, and injects as the command does. It learns nothing that a run folder would not hold, and works for many hosts unchanged.

**Long polling, not a stream.** A stream needs a queue for each client, and a rule for dropping from it. Here the page asks for
anything newer than what it has, and gets the present state. A stalled page just stops asking. Starlette and uvicorn are 4 MB with
their dependencies; aiohttp was 8 MB without its own.

**The token is in the address's fragment,** which a browser never sends, and travels as a header. A cookie would be sent to every
other port of the same host. The server gets it on standard input, since any user can read a command line.

## Measured

`experiments/time_watch.py`, on a 32-core AMD EPYC with Chromium on the same machine. The age is that of the newest round on screen,
just before the next picture is painted, over 1,400 rounds.

| | 1,008 controllers: age, median and worst | server's CPU | 32 controllers: worst age | server's CPU |
|---|---|---|---|---|
| c3e9e7c, three runs | 0.36-0.37 s, 0.55-0.68 s | 0.7-0.8% | 0.43-0.47 s | 6.3-6.7% |
| 2891c9b | 0.36-0.37 s, 0.51 s | 0.7-0.9% | 0.32-0.35 s | 4.7-5.2% |

The second row has two runs at 1,008, one of them slowed 1.7 times. A third did not end within 50 s while the host was busy.

Two changes lie between the rows. A new lane in the timeline used to need a new spec, and drawing that was the worst age; lanes are
now a parameter. And the server polled the feed 50 times a second, a third of its cost in a small run; it now waits on it. The
browser's own CPU is not counted, nor the launcher's sending, which is part of its 0.11 cores.

The worst age still misses half a second by 10 ms. Half of it is the 250 ms between segments. Cutting twice as often would cure
that, and double the cost of watching a small fleet, so it was not done.

## What went wrong

- Each node of a load event had a line in the feed, so one fleet-wide step pushed out every isolation.
- Limits were checked before the same segment's events were known, so a converter could be blamed for its malware's first rounds.
- On two hosts, the evidence for another host's node read "the stores hold nothing against it", because they were not here yet.
- A stopped run keeps the scheduled events that it never reached, so a plain repeat went on and isolated one more liar. With
  `--rounds`, `experiments/watch_tarnvale.py` gave the same promises and the same 49 isolations, twice.
