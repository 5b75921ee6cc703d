# A shortened gate passed without its later bursts

Found by a model that tested 8f5c3ec1. `--rounds` that ended between two bursts of a periodic event dropped the rest in silence.

**Cause.** Bursts were listed only up to the run's length, so none was counted as dropped.

**Fix.** Those up to the written length are counted. They are not listed, as a long file could pass the limit on events.

**Test.** `test_a_shortened_gate_needs_every_burst`.
