# A round needs all its helpers

## The problem

With `--spread`, an owner stopped waiting for a silent helper after 3 s, and counted rounds without its rows. Gathering then guessed from heartbeats what that helper had run.
A model that tested 0.5.0 cut just two of three hosts apart, and lost 24 s of one host's rows although that host reached the store throughout. Events on a lost helper were not simulated, and 36 of 150 replays differed after a helper had failed.

## The options

| option | outcome |
|---|---|
| Relay a helper's rows through a third host or the store. | Not built. It mends the cut, but not a helper that dies with its rows. |
| Have receivers tape a lost helper's datagrams whole. | Not built. It mends only the replays. |
| Stop time while a helper is silent. | Not built. No cut of the real network would ever reach the controllers. |
| **Run on, but count a round only once every helper has delivered it.** | Built. A cut that heals is as real as before. After any other, a new crew runs the rounds again. |

The same rule serves for orders. A helper says which orders its workers have, and the first round that they ran without one. No round counts from there, and the cell ends. Before, that worked only if the owner had not yet reached the event, so never in strict time.

## What I got wrong

- I first let the rounds count right up to the missed event. The next crew then began just before it, and a hijack fell into the rounds in which the controllers join. They now stop 10 rounds short.
- A helper's missing rows did not keep a folder from being complete, so its logs were removed. A field that was to prevent that had never been filled outside the tests. Now any lost rows keep the logs.

## What it costs

A helper's failure is no longer a crash that its neighbors live through. Nothing new is shown from its silence until it is given up, and all rounds of that time run twice: `--wait`, or twice that and 6 s if only the owner misses it.
