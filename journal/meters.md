# Meters

## The problem

Real converters hang on busbars. On a harbour of six converters and twelve other buses, no line joins two converters, so no
voltage had a witness. A voltage that was false by 0.01 in signed readings alone was named in 0 of 24 runs, and one liar at a leaf
could move every bus by 10 to 14 V of 750.

## What a meter's share is

The law needs a share from every node, and `range` needs the safe interval of the shares to survive a minority of *all* nodes. Once
meters count toward the majority, that minority may be most of the converters.

| design | outcome |
|---|---|
| No share; the interval drops a minority of the converters | Not built. It breaks `range` when half of the converters lie, which the assumptions now allow. |
| No share; the interval drops a minority of all nodes | Not built. With 6 converters and 8 meters it drops every value, so buying meters would slow the sharing. |
| A meter signs its estimate | Not built. An estimate is already up to 190 rounds old, so the window would have no end. |
| A meter is a converter that is always tripped | Built, at 7659dee. Its share is what a droop line at its bus would ask for, which `range` already counts as sensed. |

The last needed one special case in the controller: the mean voltage leaves meters out. The circuit does not know of them.

## The wrong guess: meters may vote on the aim

I expected followers to be harmless in a median. But the load holds the converters' shares, and nothing holds a meter's. With eight
meters and three PV fields at their limit, the aim swung with a period near the heartbeat's. One run in 240 broke `agreement`.

So the aim is the converters' median, clipped to near the median of all nodes. The clip is what keeps half of the converters from
leading the rest.

| clip | worst gap between share estimates, as a part of the limit, on the harbour under cloud | fuzzed scenarios with meters |
|---|---|---|
| 0 | 0.70 (100 seeds); without meters 0.34 | 2 of 527 failed |
| 0.0025, chosen | 0.23 (100 seeds) | 2 of 527 |
| 0.005 | 0.27 (24 seeds) | not run |
| 0.007 | not run | 7 of 660 |
| 0.01 | 0.17 (24 seeds) | not run |

I first derived 0.007 from the mean voltage's tolerance. That was the wrong bound: a reported estimate is clipped to the safe
interval, so the aim must lie within the estimates' own tolerance of it. The fuzz seeds were 0 to 1,499, and to about 1,900 for 0.007;
other changes to the controller landed between these runs. One failure in each row, seed 941, fails without meters too. The others are kept as
tests: a majority that was mostly meters crept, and a meter with a full disk held its estimate apart. Both pass at 51c8d20, after
other mends to the law.

## Why a bus may have several

A converter on a spur has one far end, and one opponent never names anybody. So it takes `f + 1` meters on the same busbar, each
linked to the converter, and links around the converter so that their doubts get out. That is why a meter has a name of its own,
and is no flag on a bus. For the harbour `check` offers 8 meters and 15 links.

With those, at b3b3f22, a lie of 0.01 either way was named in 238 of 240 runs (20 seeds), in a median of 3 rounds, with no false
alarm; under cloud, in 240 of 240. Both misses were at the converter behind the longest line. Its drop is 0.01, and known only to 20%.
With the voltmeters' errors, healthy readings can then hide such a lie. No sound rule can do better on that data sheet.

## Cost

Without meters, the records and verdicts of 69 scenarios were the same bit for bit before and after 7659dee. Tarnvale took 10.8 to
16.6 us a controller-round before and 11.0 to 15.7 after, in four alternating runs on a busy machine.
