# Sections: a vote on each breaker's contact

## The problem

At a3b90305 a `line` event that split an island was refused. With the refusal taken out, the plant coped and the controllers did not. All still steered toward one median share, which two sections cannot both carry.
So they wound a 1 kV ferry's two switchboards to 1,072 V and 905 V, with no attacker.

No controller may be told the wiring's state. And the usual tie joins two switchboards that have no controller, so no node measures its current.

## Options

| option | result |
|---|---|
| The two ends of a line sign an "open" bit, and sections lean their mean voltage across a line whose ends differ. | A prototype. Between nodes, it settled 45 to 50 of 50 islands, by the kind of liar. On 30 ships with a tie between switchboards it held none, as nobody sees that line. A feigned opening on radial wiring settled in time in 5 of 10. |
| The same, with a meter at each switchboard | It held 29 of the 30. But users would have to buy those meters. |
| Contacts only on the lines that the scenario opens | Not built. It would tell the controllers the schedule, and `inject` can open any line. |
| Two complementary contacts, so that a stuck one shows by itself | Not built. It defines the fault away, and a liar needs the vote anyway. |
| **Each contact is wired to the `2 f + 1` nodes nearest each end, and all nodes count their signed votes.** | Below. It needs no lean, and no estimate of a line's current. |

The prototype's figures are from its own draws, so they are not paired with those below.

**Why `2 f + 1` at each end.** The links often go down with the tie, and each side must then outvote its own liars.

**Why older votes are void.** After such a cut, the far side's last "closed" stays on the board for 130 rounds, and outvotes a near side with one liar. I weighed two simpler rules, and built neither.
If the newest `2 f + 1` votes decide, two liars of six win whenever they have signed last. If either end's majority decides, a lone converter at one end can feign its own opening.
So `f + 1` changed votes void the older ones, and a watcher that is contradicted signs again at once. Two liars then mislead a node for at most 4 rounds in the test.

**The reading keeps its 16 words.** The prototype added a word, which changes how many readings fit a datagram, and every stored one. The origin's word had 36 bits to spare, whose first byte still stays 0.
With no breaker open, datagrams are what they were. The law's number is 4 all the same, since a datagram that was malformed may now be well-formed.

**36 contacts are enough** once spurs without a node are dropped, and rows of lines away from the nodes are put in series. My first wiring gave up when the nearest nodes were full: on a busbar with 120 converters, 84 breakers had one watcher. Now the next nearest takes over, and all have four.

**`range` stays a promise about the island.** The survey proves its ends from all readings. Only the voltages that all may report are the section's, or a dark node would draw the others' reports to 0.

## Results

`python experiments/splits.py 1000000 2000`, at 24f4531a, on the virtual engine with 5% loss and delay spikes. Seeds 0 to 799 had guided the work, and these had not.
Each island has 6 to 48 converters, splits in round 400 and is reclosed in round 800. The trouble is at a watcher, and begins 150 rounds before the opening, with it, or up to 60 rounds after.
An opening counts if some section has a connected, healthy majority. The medians are those of the first 1,600.

| case | runs | opening: settled in 200 rounds | median | reclosing: settled | median |
|---|---|---|---|---|---|
| **all** | 2,000 | **1,946 of 1,959** | **19** | **1,999** | **25** |
| lines that end at nodes | 1,000 | 974 of 975 | 18 | 1,000 | 24 |
| lines between buses without nodes | 1,000 | 972 of 984 | 19 | 999 | 25 |
| the links go down too | 625 | 580 of 584 | 16 | 624 | 30 |
| a failed reclosure | 493 | 482 of 483 | 19 | 493 | 25 |
| dynamics | 390 | 378 of 380 | 17 | 390 | 25 |
| no trouble | 211 | all 207 | 23 | 211 | 25 |
| a watcher hides, feigns or flaps | 569 | all 559 | 12 to 20 | 569 | 24 to 25 |
| its contacts are stuck or dead | 402 | all 390 | 14 to 18 | 402 | 23 to 24 |
| it is down, or lies plainly | 412 | all 404 | 16 to 22 | 412 | 25 |
| it runs `spoof` or `stealth` | 406 | 386 of 399 | 16 to 23 | 405 | 25 to 26 |

No healthy node was marked or isolated in any run, and no honest converter was over its rating for more than 20 rounds.
In the 12 misses that I traced, a liar's false voltage moved the mean of a section of 3 to 5 nodes by 0.010 to 0.024. That is the known limit of a liar with too few witnesses on the wires, which weighs more in a small section.
The judge allows for it, and passed ten of them. In two, `stealth` also kept true shares 0.020 and 0.021 apart. The 13th miss, seed 1001669, is a `spoof` behind a busbar too, and its verdict holds.

The last 400 runs were judged, and one failed. In seed 1001853, `stealth` is one of a section's two nodes, and takes the other to a share of 1.03 for 7 rounds. That is [a false majority](bugs/a-false-majority-overloads-a-converter.md), for which a split makes one liar enough.

`gridsieve fuzz --splits` fails in 17 of 400 seeds from 121000000, and the same seeds without splits in 15. Four are newly broken and two mended, and none has a false alarm. I traced four of the 17. Two have a `spoof` that swings its converter, and two a converter on a full disk. Every running node knew its section.

**Once links could rest,** at ced77bec, 2,000 new seeds from 2000000 gave 1,952 of 1,970 openings in time, at a median of 20, and all reclosings, at 24. No healthy node was marked.
In 17 of the 18 misses, `stealth` or `spoof` moved the mean of a section of 3 to 6 nodes by 0.010 to 0.028. In the other, a liar flapped a breaker that too few healthy nodes watched. The judge passes all 18, by its allowance and its assumption.
In one more run a `spoof` was one of a section's two nodes, and kept the other at a share of 1.03 for 345 rounds, which breaks `safe`.

## What it costs where nothing splits

The controller of 24f4531a ran against that of 769293bb, both with the older attacks, and under one judge.
Of 240 fuzz seeds from 130000000, the 173 that open no line gave the same rows and stores, bit for bit. In an earlier sample one of 138 differed, which has a `garbage` liar. Some of its bytes are now well-formed, which I take for the cause.
So I paired only the 618 seeds that open a line, among 2,000 from 120000000. The same six fail under both controllers, and none has a false alarm.

A calm round of 16 nodes runs 0.6% more instructions: 2,339 million against 2,326 for 3,000 rounds, under cachegrind. Timed alternately 17 times on a busy machine, it took 4.1 to 6.6 µs against 4.9 to 7.0, which tells nothing finer.

## What the fuzzer found

The drawn splits above passed from the first run on. The fuzzer's found four faults in 800 seeds, as it mixes splits with everything else.

| fault | cause | mend, and its own gain |
|---|---|---|
| True shares stayed 0.04 to 0.5 apart in one section. | A node acts on a share's error only as far as a neighbor shows it. I had skipped neighbors in other sections, as the prototype does. Members whose only linked members were each other then saw no error. | Such a neighbor lifts that bound, as an untrusted one does. Six seeds of 300 then passed. The median after an opening rose from about 15 to 18 rounds. |
| A healthy meter called itself `faulty`. | It assumed that a bus's only line cannot be open. | It asks its contact. One seed. |
| After a blackout of 12 rounds, shares were over 0.9 apart. | Readings dated in the dark were held against 0 V and an asked share of 20, and the eased figures had followed those. | A dark node's estimates wait, and its history has nominal values. On 57 blackouts, the 90th percentile of the shares' spread fell from 0.38 to 0.15, and of the settling from 52 rounds to 32. With dynamics it fell only from 0.67 to 0.51, as a fading bus is not yet dark. |
| A dark node with a full disk said `ok`. | I had made `dark` a mode, below the one that falls back. | It is a status, like `sensor_fault`. |

A section with neither source nor load also floated at nominal on the static plant, since any voltage solves it. It is now at 0.

Later, 5,000 seeds from 140000000 ran under a3b90305's controller and under that of f1b457b2, with the same attacks and judge. The old one failed in 150, and the new one in those and three more.
Each of the three opens a line that splits nothing, and share estimates part: by 0.0050, 0.0052 and 0.014. They are chance. A contact that changes makes its watchers sign out of turn, which shifts all later readings. With 20 new seeds for each of those scenarios, 23 of 60 runs failed, and 25 with no contact wired. Neither controller broke `range`, `hold` or `durable`. Both broke `stale` in seed 140002956, where meters beside two spoofers called themselves `faulty`. [That is mended](a-meters-witnesses.md#a-bus-that-swings).

On 2,000 more seeds from 150000000, the controller of dba550b7 failed in 87, and that of ced77bec, whose links rest, in 88: two were mended and three newly broken.
On the next 3,000 the older one ran with no contact wired, which is as near to a3b90305's controller as today's attacks can run. It failed in 149, and the newer in 148: six were mended and five newly broken. So each failed in 236 of the 5,000. Neither had a false alarm, or broke `range`, `hold`, `stale` or `durable`.

The ferry held all promises live, with its liar, and also with an injected opening and a stuck contact. Under `average`, `cooperative` and `trim` it broke `agreement` and `safe`.

## An attack search

`attack` ran on the ferry and on ten drawn splits of 6 to 13 nodes, for 150 trials each. It broke `agreement` or `safe` on each, in up to 64 trials by one clause. All 20 attacks that it reported move their own converter, by `spoof`, `actuator` or `drive`.

So I searched eight of them again without those, for 120 trials each, and with most `byzantine` liars signing false contacts. Five held throughout. The others broke `agreement`, and the worst attacks that I read had two liars that deceive each other's controllers, which swings their converters too.
No trial of either search had a false alarm, or broke another promise. Up to half of the trials left an assumption, mostly on the smallest islands, and did not count.

## Left open

- If half of a breaker's watchers are wrong, only the safety filter bounds the harm. The prototype's lean would soften a tie.
- The gains are those of the whole island. In a section a converter's impedance is larger, so its filter is slower than it could be.
- A rig has no register for a contact, and a program that screens is not given the contacts.
