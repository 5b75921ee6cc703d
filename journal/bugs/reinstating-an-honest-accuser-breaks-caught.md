# Reinstating an honest accuser broke `caught`

A model that tested the verdict saw it once. In 400 runs that reinstate a liar's neighbors at random times, the released judge called 7 broken for it wrongly.

A reinstatement voids the node's own isolations. The judge still held it to a lie from before the order. It also gave the island no time to hear of a
new accuser that took the place of a voided one, as more than `f` had stood throughout.

A duty now ends at its observer's reinstatement, and later lies start another. The island's clock goes by the `f` + 1 oldest isolations that stand.
The tests are `test_reinstating_an_honest_accuser_ends_its_duty` and the next in `tests/judge/test_duties.py`.
An order in the very round in which a lie is read does not end the duty: the controller then never isolates at all, which is a miss of its own.
