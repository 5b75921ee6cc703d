# Where the manual disagreed with itself

A model listed what the manual of 0.4.0 promises, and found 17 places where two pages disagreed. The rule was that the stricter one binds, unless two worlds that were run show that nothing can keep it.
Most were a sentence that left out a condition. Those in bold were not, and are bugs until the code keeps the stricter promise.

| the two statements | settled |
|---|---|
| The log takes 50 bytes a round, or 10. | 10 is what is measured. It stands once, in [the run folder](../docs/run-folder.md#size). |
| Status 2 starts and writes nothing, but an `inject` may still happen and a sweep has run. | A request that got no answer cannot be known to have failed. The message says which it is, and so does [Commands](../docs/commands.md#exit-status). |
| `--out` must be empty, but a rejoin uses a full one. | The rule is that no result is overwritten. Commands names both cases. |
| 1% of random scenarios break a promise, but that leaves out those that are unsafe with a cause. | The README says so beside the figure. |
| Three liars move the mean by 1.13% at most, or by 1.9%. | The first is at rest. The README gives both. |
| `safe` needs few liars, or none of the assumptions. | The stricter binds: converters are covered whatever liars say. **The controller does not always keep that.** |
| No causeless incident, every plain lie caught, lateness is `stale`; but the known issues admit each. | The promises stand, and the judge says `broken`. **The first two are open bugs.** A silent node that over `f` neighbors accuse stays `suspect` for their word, not its lateness. |
| A store takes 10 to 40 kB however long the run, or 16 MB and more. | It grows with isolations and orders, not with time. |
| The run's verdict is `verify`'s, but not with absent or thinned tables. | Thinning no longer changes a promise's word, only which figures are known. With tables absent `verify` has nothing to judge, and the manual says that. |
| A slow sync is one of over 5 rounds, or of over 10. | 5, for measured and for outside faults. |
| Old scenarios open as they are, but some tables are refused. | The refused ones have two readings, and the message names the key. The changelog's sentence now points to them. |
| Hidden hangs, holds after a stall and meters' self-blame are fixed, but are known issues. | Each was narrowed, not ended. **The hold in strict time is open**; the other two have their two worlds. |
| `inject` takes any event, but none with a `period`. | Both pages say that it takes none. |
| A hang gives status 3, but not at a terminal, and a hung policy can be `held`. | One page has the rule, and the others link to it. **A hang of under 10 rounds' length before a node is gone for good still passes.** |
| The attacker cannot choose an honest sensor's reading, but `false_data` does. | That node counts as compromised, as for a broken sensor. |
| Isolation takes a median of 1 round, or up to 3. | The first is the virtual engine's. The README gives both. |
| Each known issue has a test, but the limits of size have none. | Their section says so. |

## A newcomer's reading, after the ledger

The reader was a model that had the manual and no source. It did the tutorial, and then ran the 20 controllers of `gridsieve init`: resumed after SIGTERM and SIGKILL, and on three loopback hosts with a folder as the store, once with host 1 killed and once with host 0.
The tutorial's verdicts were as printed. The three disturbed runs kept all seven promises, and their replays were identical. It did not try `--spread`, S3, ssh or hosts without `--store`.

| the manual | the product | settled |
|---|---|---|
| An outage of over 2 s leaves no verdict, said the README, and Performance agreed. | An island had no owner for 30 s, and the run held. | Only the grid's time counts, which stops without an owner. Both sentences are mended. |
| A cell is a group of hosts, or a set of islands. | One host ran two cells after a takeover. | Islands. The glossary also tells a run's store from a node's. |
| `--out` must be new, except for a sweep or a host. | `--resume` uses a full one. | Commands names it. |
| `gather` only reads. | After it, `--resume` printed `Inconclusive` and did not go on. | The manual says so where it offers `gather`. The message after SIGTERM offered it with no such warning. |
| The progress line follows the slowest cell. | Host 0's does, and was silent for the 30 s. Host 2's counted on. | The page says whose line, and that it stops. |
| Real time allows no round to be 25 rounds late. | The runs were `live in real time`, despite the waits. | Waits for a takeover or a resume do not count. |
| The loopback trial stood under "without ssh", beside `--host-index`. | It works with and without that option. | The page says so. |

## A newcomer's reading, before 0.5.0

The reader was again a model that had the manual and no source. It did the tutorial, killed a live run of `overload` with SIGKILL and resumed it, and replayed that run and the example of `wraps.c`. The verdicts were as the pages said. It stumbled only over resuming.

| where | the stumble | settled |
|---|---|---|
| The page | Its only example was a Slurm script, and it said last that the first start needs `--resume` too. | It says so first, with a plain command, and a table of what each signal does. |
| `verify` and `run` on the killed folder | Both advised `gather`, which rules out a resume. Neither named `--resume`. | The page warns of it. |
| `--resume` without the first start's `--rounds` | The error spoke of "another scenario", and did not say what differed. | The page asks for the very same command. |
| The replay's example | Nothing said why it needs `--trust-code`, or in which folder to type it. | The page says both. |

## Shortening the manual

The pages other than those of figures and known issues had 43,900 words by `wc -w`, and the aim was 28,000. They came to about 33,000, of which 2,400 are the bars of tables.

| what was tried | result |
|---|---|
| State each page's model first, and drop the cases that follow from it | Most of the gain. Live runs, screening and the controller lost about 40% each. |
| Leave the fields of `summary.json` and `run.json` to their structs | The pages keep the keys that a user reads, and link to the source for the rest. |
| Move a maintainer's details to the entry of that decision | The law's clauses, pacing, helpers, Modbus and FMUs. |
| Shorten the judge's rules | Only a tenth. Each sentence there changes some verdict, so the page can shrink only with the judge. |
| Shorten the tables of keys and of the plug-ins' API | Not done. They are the only reference that a user has. |

A script compared the names in backticks before and after, to find keys and options that a cut had lost. A second reading against the old text found one summary that was wrong: a `long_spike` is told by its delay, and not by how long a link goes without timely messages.
