# A detector that keeps state in its hooks seems to catch `stealth`

What is called open below ended when [a rehearsal of the run](../rehearsing-stealth.md) replaced these trials, and some of their tests went with them.

Found by a model that tested the connectors. It wrote one test in five ways. Against the two that read their reference directly, `stealth` lied by 0.012 and went unnoticed. Against those that kept it in `report`, in `steer`, or from other neighbors in `judge`, it lied by 0.061 and was left out. 0.4.0 does the same.

**Cause.** The copies on which `stealth` tries its lies get only `prepare`, and `judge` for one neighbor. They never learn the reference, and accept any lie.

**Open, with no attempt.** The copies would have to run whole rounds. The test is in `tests/attacks/test_stealth_and_hooks.py`.
