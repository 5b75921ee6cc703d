# An injected `load` event switched off a bus's generation profile

Found by a model that tested the core. The same event in the file left it alone.

**Cause.** A bus that starts at 0 kept its generation apart only if an event of the file scaled it. Otherwise it was a negative load, which the event set to a multiple of 0.

**Fix.** It is kept apart whatever the events are. The one exception, a bus with a `load_factor`, is taken out of events by one function, for files and injections alike.

**Cost.** `expand` shows such a profile as `generation_kw`, not as a negative `load_kw`.

**Test.** `tests/scenario/test_plain_tables.py::test_nor_does_one_that_is_injected`.
