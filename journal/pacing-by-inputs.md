# Changing the law through a message's inputs

Neighbors redo each move from the message, and `explain` redoes stored proofs. So a change of the formula needs a frozen copy of the old one, as [the first law](law-on-any-data-sheet.md#old-evidence) has.

The mends for [noisy ammeters](bugs/very-noisy-ammeters-share-late.md), [heavy steps](bugs/one-heavy-step-sags-without-a-cause.md), [full disks](bugs/a-full-disk-keeps-a-share-apart.md) and
[far converters](bugs/a-far-converter-swings-a-dark-island.md) leave the formula and the wire as they were. They change what a node puts in: its room, its discount, its lift, and its estimates' inputs. `control/pacing.py` holds most of that.
Those figures were always the sender's word, so a liar gains nothing.

The price is that some read oddly. A room whose two ends meet dictates the error, and an input may lie beyond the aim so that the estimate arrives at once.

Each mend was first built behind a switch, and kept only if a set of islands made for its kind improved. `experiments/campaign.py` then compared whole controllers, seed by seed.
