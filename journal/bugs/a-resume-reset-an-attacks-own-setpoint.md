# A resume reset the setpoint that an attack keeps as its own

A model that tested the new restarts found it, before any release had them. An attack that lowers its own `self.setpoint` in each round began again at 1 after a resume, with no note, and a run that breaks `safe` was `held`.

**Cause.** Two mends met. One let an attack keep that attribute, and the other left it out of an attack's memory, as it is usually the controller's.

**Fix.** It is saved if the attack keeps it.

**Test.** `test_and_a_setpoint_that_it_keeps_as_its_own`.
