# Many hosts: every request can be repeated

This describes 199df50. [One log per host](one-log-per-host.md) replaced host 0 and its guests, the mirror and the lapses.

A host may be paused, cut off or lose power at any moment, host 0 too, and no other may stall. The design
avoids having a recovery protocol at all. One machine is the case of one host, on the same code.

- **The start is a few meetings,** at which each host brings some numbers and gets everybody's: ports, then
  readiness, then the slowdown. All compute the same terms from them and save those. Rejoining is reading the
  terms back and binding the same ports.
- **Only guests ask.** A broken connection is mended by asking again, since host 0 can take anything twice.
- **Logs are mirrored as they grow.** Gathering only at the end was simpler, but with `--spread` one lost
  machine would leave a hole in every island from round 0. Rows lie at offsets given by their rounds, so
  host 0 fills blanks and never overwrites. Stores do not move until the end.
- **Clocks only move forward,** to any later time heard. Following host 0 would drag the fleet along when host
  0 is the one that was frozen, and a wall clock can be set.
- **Samples and setpoints go through a relay** on each host. [Why](#two-runs-that-broke-promises).
- **No plant runs on host 0** under `--spread`, or losing it would make controllers elsewhere hold.

**The secret.** Anything derived from the scenario or the host list is no secret, so some setup is
unavoidable. A file in the home folder, made on first use, needs none where homes are shared. TLS would
have needed certificates, because Python has pre-shared keys only from 3.13.

**ssh and lifetimes.** "Nothing outlives the launcher" and "nothing depends on host 0" conflict when host 0
starts the others. A part ends when its standard input closes. A killed launcher closes it, and a machine that
falls silent does not.

## The first trial on separate machines

96 controllers spread over three virtual machines, 6,000 rounds, 5% loss and 5 ms on every machine, six liars.
In turn: a partition, a paused machine, a clock set forward, a disk at 20 operations a second, a power loss of a
plant's host, and one of host 0. No honest node was isolated, no isolation was lost, no plant row was missing,
and the stepped clock and the slow disk cost single rounds at most.

It found one error, in the controller: a node back from being cut off from its plant reported `ok` for a round
while its only neighbors were still joining. It also showed that a power loss took 2.2 s of host 0's own rows,
so logs are now synced every second and not every two.

## Two runs that broke promises

1,000 uneven controllers on 8 machines under outside faults broke agreement in 6 of 40 islands, and 4,000 on 27
machines broke four promises. There were three causes.

**One lost sample moved the mean voltage.** In an island of 4, true shares were 0.052 apart. The first guess was
that delay between controller and plant made the steering oscillate. It does not: a virtual run with samples and
setpoints both 2 rounds late stayed at 0.004. Adding 5% loss to the wires and 10 ms to the links gave 0.056. A census window that lacked one
of its 8 samples had its line currents ignored, so the isolated liar's bus was in one census's mean and not in the
next. That step of 0.005 passed for a disturbance, and the correction caused the next. Short windows now rebuild a
bus, though they still accuse nobody, and the same run gives 0.005.

**The network stalled, and the judge blamed the controllers.** The other five islands had their plants on one machine,
and the verdicts showed its tunnel to one other machine silent twice within about a second. Every row was there, so
nothing told the judge. The options were:

- Infer it from `joining`. That would let a faulty controller excuse itself.
- Probe each pair of machines. That covers pairs with no plant between them too, but needs more traffic, and misses a late plant.
- Have the engine record what the wires delivered. Chosen. A lapse only ever turns a failure into `inconclusive`.

Calling every run with a lapse inconclusive was too blunt. Most last under 25 rounds, and a run that meets every
clause in spite of one has shown no less.

**The tunnels ran out of CPU.** The first guess was host 0, which takes in 35 MB of records a second. But the failures
lay on a few other machines. A machine's tunnel process never got beyond about one core, and reached that at about 90,000
datagrams a second. Two of a controller's six datagrams a round were for its plant.

4,000 even controllers on 23 machines, which is a harder load than 27, one run of each:

| design | datagrams a second from one machine | tunnel's share of a core | lapses between pairs | verdict |
|---|---|---|---|---|
| a cable for each controller, islands over all machines (`06bfffc`) | 79,000 to 105,000 | 0.79 to 1.01 | 1,074 | broken |
| a relay on each machine, islands inside a group (`9836717`) | 63,000 to 84,000 | 0.61 to 0.90 | 41 | agreement inconclusive |

The second commit also has other changes, and the relay and the groups were not measured apart. The relay alone, on 8
machines, took CPU from 211 to 200 µs (uneven) and from 185 to 167 (even), and missed no more rounds. It had been
ruled out at first, unmeasured, as one more process whose lateness every controller inherits. It does nothing but copy.

Pinning controllers to cores, which wins on one machine, loses here. On 8 machines it saved 9% of the CPU but missed
0.19% of rounds against 0.06% (even), and 0.34% against 0.09% (uneven). So spread controllers are not pinned.

**A rejoin was too slow for its own test.** After a power loss, a host's plants gave samples again 5.9 s after its command,
and the run was inconclusive. Most of that was a trial install without bytecode, importing pandas, which a guest never
uses. Guests no longer import it and start their plants first, and the host was back after 1.2 s in place of 4.7. The judge was
wrong too: it took each node's return from its rows, but expected the plants back when the command was typed.
The six runs in the manual hold under the old rule too.

## How full a machine may be

4,000 controllers for 1,000 rounds held in 8 of 18 runs. In the other 10 the plant link failed for over 60 rounds. The worst of
three runs:

| machines | commit | fleet | CPU | rounds missed | `late_ms`, p99 | rounds to isolation, p99 | longest lapse, rounds | all promises held |
|---|---|---|---|---|---|---|---|---|
| 27 | `8c56922` | even | 170 | 0.10% | 2.5 | 5 | 20 | 3 of 3 |
| 27 | `8c56922` | uneven | 187 | 0.11% | 2.8 | 6 | 165 | **2 of 3** |
| 27 | `984c7c6` | even | 167 | 0.04% | 2.1 | 5 | 62 | **2 of 3** |
| 27 | `984c7c6` | uneven | 180 | 0.06% | 2.2 | 6 | 122 | **1 of 3** |
| 25 | `b5769e1` | even | 160 | 0.27% | 3.1 | 151 | 401 | **0 of 3** |
| 25 | `b5769e1` | uneven | 176 | 0.34% | 3.5 | 191 | 535 | **0 of 3** |

On the 27 machines, single pairs fell silent now and then. The 25 were mostly other machines, and one of them was in
328 of the 334 lapses, among them every one of over 44 rounds. In one of those runs, two liars in islands that used it
were never isolated by one neighbor each.

A single pair had also fallen silent with two machines under a light load, and TCP's counters of timeouts did not follow it.

The suspects on our side were full socket buffers, fragments and bursts. So a separate program sent 100 numbered datagrams
a second between the machines of each group, beside the runs. These machines were slower than those above.

| controllers | on each machine | runs held | rounds missed | the probe's gaps of over 110 ms |
|---|---|---|---|---|
| 4,000 on 27 machines, uneven | 148 | 0 of 3 | up to 32% | 180 in 75 s |
| the same, even | 148 | 0 of 1 | 2.3% | no probe |
| 2,700 on the same 27, uneven | 100 | 3 of 3 | 0.49 to 0.59% | none in 130 s |
| 4,000 on 40 others | 100 | 6 of 6 | 0.03 to 0.31% | no probe |

In the first row, socket buffers dropped 142 of 34 million datagrams, and 0.1% of them were fragmented. The 30 longest gaps
lost none: the datagrams came late, and the longest were those of one machine with all its peers. The rehearsal had asked for a slowdown of
1.6 to 2.3. In the even run each tunnel took 0.6 to 0.8 of a core. So these machines were simply too full, and nothing in the engine was changed for it.

The silence of a single pair did not come back, so its cause is still unknown. Sending a stalled cable's datagrams by way of
a third machine was not built: it could not be tried against the real fault, and the controllers' own datagrams between that pair would still be
lost, with no lapse left to tell the judge. Nor does anything make up for one bad machine. The rehearsal measures its
cores and not its network, and every machine gets an equal share.

## Slow, shared machines

The manual's runs, at `a565fda`, on machines of the same type whose cores were shared with other work: one busy loop took from
0.3 to 1.0 s. The worst of three runs:

| machines | controllers | fleet | CPU | rounds missed | `late_ms`, p99 | rounds to isolation, p99 | all promises held | the other runs |
|---|---|---|---|---|---|---|---|---|
| 2 | 250 | even | 270 | 1.8% | 7.7 | 8.3 | 3 of 3 | |
| 2 | 250 | uneven | 378 | 11% | 22 | 7.7 | **1 of 3** | over 5% of rounds missing |
| 4 | 500 | even | 259 | 1.3% | 7.6 | 7.1 | 3 of 3 | |
| 4 | 500 | uneven | 667 | 38% | 68 | 29 | **0 of 3** | the same |
| 8 | 1,000 | even | 272 | 2.2% | 8.9 | 13 | **2 of 3** | `caught` inconclusive |
| 8 | 1,000 | uneven | 710 | 45% | 80 | 56 | **0 of 3** | over 5% of rounds missing |
| 40 | 4,000 | even | 275 | 0.39% | 5.3 | 17 | **2 of 3** | **`caught` broken** |
| 40 | 4,000 | uneven | 347 | 2.8% | 10 | 12 | **2 of 3** | `agreement` inconclusive, after a lapse |

Left to choose its slowdown, the worst fleet of 500 took 1.6 and 338 µs, missed 0.36% of its rounds and held. The gap to
faster machines was mostly not the code. There, at `b5769e1`, 1,000 controllers had taken at most 163 µs and held in 12 of 12 runs, half of
them under faults. Here, on one uneven fleet, an older build took 351 µs and missed 7% of its rounds, and this one 383 µs and 10%.

In the broken run, two of 250 liars were isolated by their last neighbor after 22 rounds, where 20 are due. Six others that began
between rounds 432 and 456 took 10 to 17 rounds, though no lapse was recorded then. Slow syncs would look like that, but the run's
tables were not kept, so the cause is not known. It did not come back in the six runs of 4,000 at `935ade5`, where a separate
program synced ten times a second on each machine, and never waited over 7.5 ms.

Under faults from outside:

| fleet | all promises held | liars uncaught, in all | false or lost isolations | rounds to isolation: median, most | rounds missed | CPU |
|---|---|---|---|---|---|---|
| even | **1 of 3** | 0 of 189 | 0 | 3, 209 | 1.9% | 270 |
| uneven | **0 of 3** | 0 of 132 | 0 | 9, 181 | 40% | 633 |

The uneven runs lacked 26 to 31% of their rounds. Of the even ones, one had `agreement` broken and one had it inconclusive, and the judge
was wrong both times. It ended the quiet only at the outer edges of a fault's slack, so it took a round for quiet that was about 30 after the paused machine
woke. With the quiet ended throughout the slack, as it is since `935ade5`, the same records held in 3 of 3.

## Stalls with cores to spare

The manual's 30 runs at `935ade5` have the seeds 9700001 to 9700030, odd for even fleets. No run missed over 0.006% of its rounds, yet
six were inconclusive. From seed 9700019 on, a separate program sent 100 numbered datagrams a second between the machines of each group.

| seed | run | lapses, by host | the probe's longest gap | what failed |
|---|---|---|---|---|
| 9700011 | 500 | 0 and 3, rounds 481 to 535 | no probe | A node on host 3 isolated a liar on host 0 after 33 rounds. Two nodes were `degraded`. |
| 9700017 | 1,000 | 4 with 2, 5 and 6, rounds 1109 to 1165 | no probe | A node on host 5 isolated a liar on host 4 after 23 rounds. |
| 9700020 | 1,000, faults | 0 with 1, 6 and 7, rounds 2959 to 3065 | 1.01 s | No clause, but the lapse is over 60 rounds. |
| 9700021 | 1,000, faults | 4 with 0, 5 and 6, rounds 3368 to 3483 | 1.01 s | The same. |
| 9700026 | 4,000 | 37 with 17, 22 and 32, rounds 481 to 592 | 1.01 s | Nodes on hosts 17 and 32 isolated a liar on host 37 after 49 rounds. Nodes were `joining`. |
| 9700027 | 4,000 | 32 with 7, 12 and 27, rounds 781 to 886 | 1.01 s | Nodes were `degraded` or `joining`. |

Those gaps lost no datagram: all came late. Most gaps lasted about 0.13, 0.26, 0.51 or 1.01 s, which looks like a timer that doubles,
somewhere beneath the sockets. In the first two runs, the machines that were looked at had about half of their cores idle during the lapse,
and no sync took over 3 ms. Nor was it one bad machine.

The suspect on our side was bursts, of records or of controllers that wake together. So the 8 machines ran the probe for 150 s without gridsieve, twice:

| other traffic from each machine | stalls | the probe's gaps of over 80 ms |
|---|---|---|
| none | 0 | none |
| 50,000 datagrams of 300 bytes a second, evenly paced | 5 | 13, of 0.13 to 0.51 s, with none lost |

So an even load of the same rate is enough, and nothing in the engine was changed. This is probably the silence of single pairs that
was [seen before](#how-full-a-machine-may-be). Bundling the controllers' own datagrams between machines would lower the rate, but would put a process between
controllers, and was not tried.

Seed 9700020 reached round 0 two to three seconds later than the others, so its faults came that much earlier in the run, and its partition began before round 0.
