# Isolation records in an attack's peak

The first 20 rounds of a squall cost a controller 1.6 to 1.8 times a calm one, and the target is 1.3. **It is missed, and nothing here moved it by more than the noise.** `experiments/peak.py` measures it.

## What the peak is made of

In a squall of 202, a node comes to hold 6.8 records. For those it sends 37 datagrams with records, which carry 18 bare copies and 25 pieces of whole ones. Bare records are everywhere after 7 rounds. The other 13 are mostly evidence that follows them.
The loads step in the same round, which triples the readings for ten rounds.

| µs more than at rest, in one profile | | limit, by estimate |
|---|---|---|
| signatures, made and checked | 13 | 10: the same ones, warm |
| the exchange: offers, pieces, parsing, digests of evidence | 16 | about 3, if each record came once |
| the board and the relaying of readings | 7 | 3 |
| commits, with their thread | 5 | |
| the kernel: longer datagrams, page faults | 8 | 5 |
| traces, and the liars themselves | 3 | |
| all, over 84 at rest | 52 | |

A ratio of 1.3 leaves 25 µs. Signatures, commits and the kernel take 26 before the exchange does anything.

## Tried

| change | by profiles | side by side |
|---|---|---|
| Records are copied once between a frame and their bytes, and not twice. The link of two nodes is looked up in the grid's rows. Offers and records are not tracked by the collector. | 2 µs less, of 136 | No difference in 14 pairs, which resolve about 4%. Kept, as it replaces a loop. |
| No list for a link to which nothing is due | nothing | dropped |

I expected much more of the first. But what a record costs is some twenty first touches of cold code and data, and a copy is only one of them. Reading pieces in the frame itself would save one more, by my estimate 1 µs.

## Not built

- **Let a record wait once over `f` accusers are proven.** The two ends' digests would differ for longer, and each round in which they do costs a page each way. The count also falls again when an accuser is reinstated.
- **Send evidence more slowly.** It would move up to half of the exchange out of these 20 rounds, and save nothing. Until the evidence has spread, a loss of the nearest disks [breaks `durable`](isolation-records.md). A node that is short of time already puts it off.
