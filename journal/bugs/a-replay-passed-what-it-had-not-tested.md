# A replay passed what it had not tested

Models that tested `replay` saw it run the folder's old module in place of a mended one, weaken `stealth` for any new detector, pass a gate about an island that it left out, and drop that island's outside faults.

**Cause.** The folder's copy was served for any path that it had. Nothing rehearsed the attack. `--island` kept `expect`, and no outside fault.

**Fix.** New code gets its modules as they are, and `changed` names them. `stealth` is rehearsed as in a new run, which takes as long. One island of several has no gate, and keeps its faults.

**Test.** The last three in tests/tools/test_trust.py.
