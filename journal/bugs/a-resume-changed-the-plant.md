# A resume or a takeover changed the plant

Four models that tested 0.5.0 found it. A grid that was ringing up came to rest and a shed load's timer began again, so runs that break `safe` held. A stuck contact came free, which broke `caught`. A slow converter jumped and tripped its relay.

**Cause.** The plant was rebuilt from its last row, which has only what the judge needs.

**Fix.** It is restored from a checkpoint of all its fields, and runs the rounds since again. [exact-restarts.md](../exact-restarts.md) has the cost.

**Test.** `tests/together/test_restarted_plants.py`
