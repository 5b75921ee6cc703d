# A later attack kept the cut-out from tripping

Two models that tested grids and connectors found it. An `intercept` of round 780 kept a liar connected from round 309 on. One run held that should break `safe`, and another broke it that should hold.

**Cause.** A node told the relay of an isolation only while its malware slept. But malware is awake from round 0 if an attack that watches, or an `intercept`, is still to come.

**Fix.** A node is silent only while a hijack of it lasts, and an `intercept` sleeps until its round.

**Test.** `tests/together/test_later_events.py` compares the rows before events of all kinds with those of a run without them. Seven of its eight seeds failed.
