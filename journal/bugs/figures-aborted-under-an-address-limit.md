# A sweep aborted under `ulimit -v`

Found by a model that tested 8f5c3ec1. It died of SIGTRAP after its last run.

**Cause.** vl-convert's engine reserves tens of gigabytes of addresses.

**Fix.** Under any such limit a sweep writes only its page of figures, and a command that asks for files is refused at once.

**Test.** tests/tools/test_figures_agree.py, `test_a_sweep_ends_well_under_a_limit_on_addresses`.
