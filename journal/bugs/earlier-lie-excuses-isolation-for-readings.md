# A node that once told a plain lie could be isolated for readings alone, even after its reinstatement

A model that tested the verdict had a node lie, be reinstated, and then run a bare `spoof`. `threshold` isolated it for that, and `caught` held.

The judge, and the outside checker too, kept a node's first provable hijack for the whole run. A reinstatement voids all that was held against it.

Each hijack now knows when its node is next reinstated, and proof counts only until then. The test is
`test_a_lie_from_before_a_reinstatement_is_no_proof_against_readings` in `tests/judge/test_duties.py`.
