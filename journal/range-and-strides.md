# What `range` can be held to, and how fast a converter may move

This continues [the campaigns](law-campaigns.md) and the two reviews.

## The problem

Purpose-made attacks broke `range` inside its assumptions, mostly because the compromised nodes change within a reading's life.
Honest converters were overloaded without a cause in 7 trials of the search. And most failures of `agreement` were share estimates
just over 0.005 apart. Fresh seeds, some under a stricter judge, added three more kinds.

## Breaks of `range` that are mended

| break | the missing invariant | the rule |
|---|---|---|
| Seed 82000468. A lone meter's voltmeter drifts and is mended. Its estimate is 0.01 outside 60 rounds later. | A node's own entry is an old sample, and vouches for nothing. The drift had used up its turns, so the entry outlived the fault. | The point nearest to nominal widens the range only toward nominal. The links skip the node's own entry. |
| Seed 81000399. A liar from round 0 is heard before the healthy majority. | Nobody is absent before its reading could have come. | Every entry is awaited from the start, as after a reinstatement. |
| A mended neighbor and a new liar pass for over `f` neighbors. 87e70f8 had brought this in. | A figure is safe only if it stood on a board from one side of the change. | What the links vouch for is reported only as far as it has stood for a reading's life. |

The last rule outlasts one change of the compromised nodes, and not a series of them. Its healthy sample may also be over 200 rounds old,
if the truth moved just before the change. I have built neither attack. Vouching by the neighbors' own messages would be fresher, but by its links
`three-full-disks-on-a-thin-board` needs a node two links away.

I tried that wait on every safe interval. On the shares it mends the liars that have just gone down, and breaks `a-full-disk-holds-an-estimate-apart`.
On the voltages too it mends the mended sensor's last reading, and breaks two more kept cases. The reason is general: liars can keep the
median moving, so no value lasts, and each node falls back on its own sample.

## Breaks that no rule can mend

Each argument has a world in which promise 1 binds, and one in which promise 2 does, with the same datagrams and samples at one healthy node.
The nodes cannot move, as their disks are full, so none can make its own sample follow. I argued these worlds; the first and the last have since been run, in `tests/judge/test_conflicts.py`.

**Liars that are down.** The links are w–c–d–L, and L–a, L–b, L–e. The shares of w, c and d are 0.4. L, a, b and e say −1.

1. w, c and d lie. L is healthy, and the other three are too. Promise 1 makes L report −1.
2. w and c lie. L sees the same, so it reports −1. d is healthy and tied to a healthy majority, so promise 2 makes it report −1 too.
3. L and e lie. a and b are hijacked and down, and L has their keys or their signed words. Liars are two of the five that run. d sees
   what it saw in world 2, but promise 1 makes it report 0.4.

The assumption would have to count the whole island. A rule for liars that hand over nothing would stop no attacker.

**A fault that ends as a hijack begins.** A node that was healthy in a round can, once hijacked, sign a false sample of that round. It gains as many
rounds as its words could honestly have been under way: 5 for each link. Let a chain of 10 nodes, of 19, begin at d's neighbor, which is hijacked
throughout and holds everything back. `f` is 2. All 10 say −1, and all but one have a broken sensor that reads so. The healthy one is hijacked
just before its true words are due, and in that round the next one's sensor is mended. So only 9 are ever compromised at once, and the nine turns last
5 × (2 + … + 10) = 270 rounds. d sees a majority say −1 for over 200 rounds, just as in world 2 with slow links.

So no rule closes this kind. The kept attacks take one step and not nine. A protocol in which all sign the same dates, and confirm them, could stop
those. At today's heartbeat that takes over 200 rounds, and I did not build it. The node that returns as another is hijacked is such a case.

The fuzzer has met that case too: in seed 95001904 a hijack follows two restarts by one round, and an estimate is 0.00011 outside. I tried a narrower wait for it, on
the widening toward nominal alone, begun anew whenever a node goes missing (`experiments/wait-for-the-common-voltage.patch`).

| what must have stood for a reading's life | that seed | the kept attack with a mended sensor | kept cases of `agreement` that break |
|---|---|---|---|
| the point nearest to nominal | holds | still breaks | three; and 3 more of 519 fuzzed seeds |
| its distance from the node's own sample of the same date | holds | still breaks | one of those three, by 0.0009; no others were run |

Each mends the seed and not its kind, so neither is kept. The wait is long only because a restarted node may not sign for up to 108 rounds. A signed word
that it is back, which spends no turn, would make it *awaited* on every board within a flood's 50 rounds. A wait that short might fit in the 200 of `agreement`. That is not built.

**A majority that is far away.** A chain of 64 has late and lossy links, so the 32nd reading takes over 200 rounds to reach n1. n0 says 1.05, and the
others read 0.99. Further links, which are cut, keep the span within 8.

1. n0 lies. n1 is tied to a healthy majority, so promise 1 keeps it at 0.99.
2. n0 is healthy, and n21 lies by delaying what it relays in the same way. Promise 2 keeps n0 within 0.005 of n1, which sees the same.
3. n1 to n21 lie, and all others now read 1.05. n0 sees what it saw in world 2, but promise 1 keeps it at 1.0 or above.

A milder form needs only 8 links, each 5 rounds late at 19% loss, and 31 liars of 64: healthy readings run out just before the next arrive.
The argument does not cover it, so it is a plain miss. I counted an entry toward the majority for 30 rounds after it ran out, short of leaving no common point.
That mended none of three seeds, and broke a kept test of `agreement`, since a liar can be late at will. A shorter heartbeat would probably mend it, at more signatures.

A node that cannot move, in a piece that any `f` nodes could have made up, is the same conflict with the other outcome: `range` holds and
`agreement` breaks. Each gap of 0.1 or more among the failures had a full disk in it, as in seeds 71004861 and 71004939. I did not check each one's links.

## Overloads

I took these for a weakness of the filter, and first had it foresee the share's rise. The figures are failures in 48 runs: four of the search's files, on 12 seeds each.

| the filter goes by | a converter | a bus |
|---|---|---|
| the share | 21 | 0 |
| the share plus its last step | 18 | 0 |
| that, plus the push that the grid gave it | 0 | 3 |
| that, with the push capped so that converters cannot keep each other shedding | 6 | 0 |

That needed a field in the message, and only traded converters for buses. The traces showed the cause elsewhere. Accomplices had their own hijacked
controllers swing from 0.8 to −0.9 in eight rounds, in three ways: by the room that the links vouch for, which is worthless at a hijacked node; by the share's error;
and by the urge, on a false mean. The invariant is that no message moves a converter faster than the others' filters follow.

- The links add at most one more reach to the room. With none, `a-thin-board-leaves-no-room` fails; alone, this left 3 of 24.
- The share's error adds at most 0.1 to the lift. Clipping the error itself kept a far bus from its share, as it must cancel the lift there.
  At a limit it is not clipped, or a wound-up converter returns too late.
- A sag counts only as far as the node's own bus shows one. Without this, 5 of 12 seeds of the worst file still failed, and with it none.

The node with a very slow disk is thrown back on an overload by each hold, as promises 3 and 5 demand. But the filter then rang: twice 0.85 of the excess
overshoots on a quick converter. Beyond the margin it now sheds twice as fast only if the converter lags. That brings the kept case under its 20 rounds, and is no bound.

Two more came from timing. A new key made a running node wait for records again, for up to 40 rounds under an overload, and threw its neighbor into a hold at once.
And on a disk of 100 rounds, a write of the unchanged setpoint counted as a fresh commit (seed 80022009, `durable`).

## Share estimates apart

Of 70 such failures, 50 had no full disk, and nearly all of those had much of the island off the board. A median of a few readings jumps by half of `NEWS_SHARE` or more,
and the jump reaches nodes some rounds apart. I ran each of the 50 on two other seeds, since any change at all mends a marginal failure.

| | fail, of 100 |
|---|---|
| as it was | 45 |
| news from 0.005 on a thin board | 39 |
| the aim eased, for steering too | 30 |
| the reported share eased by 0.06, on a thin board | 22 |

Easing the aim slows a minority that already creeps. At 0.06 a drifting share leaves its estimate behind the memory of its samples, and a kept case failed. At 0.12 that passes,
and 7 of 68 of these runs fail where 6 did. The price is a later agreement of the estimates when liars are left out: on 16 nodes, at worst 37 rounds after a step where it was 27.

**The easing was taken out again (85ca371).** It changed only the figure that a node records and is judged by, and not the one that it sends and steers by.
A test of the export noticed: a liar's `sent_est_share` was 0.12506 from its recorded estimate, where the lie was 0.125. Honest rows would have been given as sent when they were not.
With it, share estimates parted in 17 of 5,000 fuzzed runs (from 90000000); without it, in 29 (from 91000000). Under the search it was 17, 11 and 318 with one, three and seven liars,
against 4, 30 and 442, again on other seeds. So it did gain. Easing the estimate inside the update, where receivers redo it, is the form that could stay.

## What it gained

The 48 runs of the search's files overload no converter now, where 21 did. Of the scenarios that had failed `agreement` or at a bus, 42 of 58 from the fuzzer still fail,
13 of 20 from 199df50's fuzzer, and 9 of 18 of the search's files with up to three liars. Seeds 82000000 to 82000499 fail 5 times, as before under the same judge:
the break of `range` has gone, and one of `agreement` is new. So the gain in the fuzzer is small.

`python -m studies search --seed 82100000 --scale 0.144` at 9fb4334 ran 960 fresh trials each with up to one, three and seven liars. They failed 2, 0 and 52 times,
and overloaded no converter. Both with one liar are true shares apart. The one that was kept has a driven converter hold a bus at its limit, and fails under the earlier law too.

## Left

- A liar that moves a thin board's median by 0.05 still parts the estimates for a few rounds.
- A converter that is frozen on a full disk keeps its share apart, where the others could have matched it with the mean up to 0.01 off. Liars could claim such a state.
- With half or more of an island lying, 23 of 300 random islands of 3 to 9 still overload an honest converter without a cause, by up to 0.19.
  Before, 61 did, by up to 0.25. With the largest minority, 0 of 499 do. I suspect small converters beside large ones, as the stride takes no account of ratings.
- A bus recovers slowly near an overload.
