# An isolation made within 50 rounds after a reinstatement could be lost unseen

A model that tested the verdict saw it by reading. Such an isolation need not come back at a restart, nor be in the store, however much later.

An order may still be on its way when a node isolates, and then lifts that isolation. The allowance for this had no end.

It now ends when the observer has had 50 running rounds on a sound disk. The test is
`test_an_isolation_made_just_after_an_order_must_last_like_any_other` in `tests/judge/test_spoiled_durable.py`.
