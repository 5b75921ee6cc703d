# A study's volts and kWh were not what the manual defines

Found by a model that tested 8f5c3ec1. "Up to" was a mean over seeds. Each converter's kWh counted start-up, and the kWh displaced summed each round's difference in power.

**Cause.** Energy had two sources, the verdict and a sum of the study's own. One function averaged every figure.

**Fix.** Both energies come from the judge's meter, after start-up. Volts and amperes are the greatest of any seed.

**Test.** tests/tools/test_figures_agree.py, `test_a_studys_figures_are_as_defined`.
