# Reinstating the two liars beside a node broke `stale`

A model that tested live runs had both far ends of a node's lines spoof their voltage, so that it doubted its own sensor. One round after their reinstatement,
a neighbor marked it `faulty` for one round, and the verdict said that it "was only late or missing".

Inside the assumptions, the judge lays any `faulty` across a lossy link to lateness. It did so from the very round in which they returned, though the
mark rested on a message from before. The same mark is given on a perfect link.

For 20 rounds after they return, the link must have been silent too, as outside them. At first that held for every node, which a model that reviewed the fix
found too wide. It now holds only for one within a line of a compromised node. The mark still counts as a false alarm. The test is
`test_a_mark_just_after_the_assumptions_return_is_not_laid_to_lateness` in `tests/judge/test_spoiled_stale.py`.
