# The start of a large fleet

10,000 controllers on 20 hosts are to start within 15 s. I timed each step that a launcher takes before it forks, in one process, uncompiled, for an uneven fleet of 530 islands. These are seconds of CPU, from one run each on a busy machine.

| step | before | after |
|---|---|---|
| Imports, loading and checks | 1.5 | the same |
| Host 0 pickles the scenario for the parts that it starts | 0.09 for each of 19, one after another | 0.09 once |
| Writing the scenario out (2.2 MB), at 0.35 each | three times on host 0, twice elsewhere | twice, and once |
| Kits on host 0 | 1.59, for every island, just for the public keys | 0.06; and 0.17 for the keys, while the fork server starts |
| Kits on another host | 0.19 | the same |
| The layout, peers and list of hosts | 0.02 | the same |
| Its own workers' configs, and their key tables | 0.4 | the same |

I had expected the layout and the split to matter. They do not. Keys were suspected too, but 10,000 key pairs are a tenth of what the kits cost.

The warm-up also ran as if each worker took 1 ms, so that the network's work would show, and began 0.8 s after a meeting. By the formula that is 2.9 s for 500 workers on 8 cores.
A host whose time waits measures no slowdown and shares no island, so it now warms up at once and at the pace of one machine: 0.6 s by the same formula.

About 2 s of CPU on host 0 still grow with the fleet: loading, the checks and the text. No real start of 10,000 is behind these figures.

## One host of 1,000

[The account](where-a-squall-goes.md#the-start-and-the-end) has the phases. A controller spent 30 ms of CPU before round 0: 7 in the warm-up, 6 in joining its heap's pages, 5 on its store, 4 on the fork and its config, and 3 in the drill.

| change | why |
|---|---|
| The heap begins on a huge page, and is not collapsed into one later. | The last phase took 1.7 s for 0.7 s of work on each core. I infer that `MADV_COLLAPSE` makes all queue for one lock. It costs about 1 MB in each controller until the warm-up ends. |
| The fork server starts before the configs are written. | Its imports take about as long as those. |
| Four threads fill the key tables. | One took 1.3 s, and the forks were done by then. |

Together, on 16 cores of a noisy machine, 7.1, 7.2 and 7.7 s became 5.3, 5.3 and 5.9. They were not timed apart.

### What is left of it

These are means over the squall's controllers, from one start on 8 cores of a crowded Zen 5. The fork servers spent another 5.6 ms on each, much of it for 419 mappings.

| step | ms of CPU | page faults |
|---|---|---|
| the fork's first steps, its huge page and its config | 6.5 | 639 |
| its loop and its store's thread | 2.1 | 223 |
| the first collection of garbage | 1.0 | 161 |
| the store | 2.9 | 177 |
| the stand-in, and its 32 rounds | 6.6 | 236 |
| the real node, the drill and the key tables | 3.5 | 148 |
| trimming the heap, and the walk | 1.3 | 41 |

Before the first fork, the launcher works alone for 1.5 s. **No step is large, so the start was not halved.**

| change | gain |
|---|---|
| The fork server empties Python's free lists once. A full collection does that, and so wrote to inherited pages although all objects were frozen. | The first collection takes 0.25 ms and 6 faults. |
| Where time waits, the warm-up has only its 12 cold rounds, and nobody looks for other programs. The rest serves strict time alone. | By the pace's formula, 0.3 s for a small fleet and 0.7 s for 1,000 on 8 cores. It was not timed apart. |
| Not kept: fewer collections in the launcher. | 0.08 s of the start, for a later end of any garbage in a long run. |
| Not built: pickle each island's shared part once. | At most 0.5 s, and the controllers' objects would no longer lie together. |

The end was not shortened either. Of 5.3 s on 8 cores, the workers' end has 0.7, the judge 1.6, the tables 1.6, and syncing and moving 1,000 stores' folders 1.4.
Leaving an unchanged store out of the draft would save most of the last. That changes what a kill during a gathering leaves, and was not worth a second.
