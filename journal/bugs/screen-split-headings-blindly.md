# `screen` cut names short, and refused plain headings

Found by a model that tested 8f5c3ec1. `PV (east)`, `ac_to_dc`, `quayVoltage`, a meter under its bus's name, `mv` and `VDC` were refused.

**Cause.** Headings were split without the scenario's names, and volts were no quantity of the reader of units.

**Fix.** Known names are matched first, and whole. The reader of units knows volts.

**Test.** tests/tools/screen/test_loggers.py.
