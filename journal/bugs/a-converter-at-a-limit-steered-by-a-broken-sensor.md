# With dynamics, a converter at a limit steers by a broken sensor

**Open.** Found by two models that tested battery sites. An empty battery whose voltmeter reads 0.1 high ends up charging at 146% of its rating. A full one whose ammeter reads 0.3 high stays `trusted`.

**Cause.** With dynamics, every sample at a limit passes, and so does the first one off it. The node steers by both. The second sends it back to its limit, where the evidence is dropped.

**Tests.** "an empty battery's voltmeter" and the next two in `tests/attacks/test_attack_sites.py`.
