# A write that timed out reached the rig after its setpoints were put back

Found by a model that tested the connectors. The link went down for 7.5 s at a write. The keeper restored the rig over a new connection, the status
was 0, and 5 s later the old write landed.

**Cause.** A closed socket's kernel goes on resending, even after its process has died. The keeper assumed that 0.2 s was enough for the last write.

**Fix.** Every connection is aborted when it closes (`SO_LINGER` 0). That does not reach a write that a gateway or tunnel has already taken. So the
plant's process tells the keeper of each write and of each answer, and after a write without one the keeper holds each converter at its old setpoint
for 10 s from when it answers again. A write that is held up for longer still lands: no client can rule that out.

**What failed.** I first set the option on `client.socket`, which is always None: pymodbus's synchronous client runs the asynchronous one in a thread
and hides its socket. The device now runs that client through AnyIO's portal. I also thought of never giving up a connection with a write in it, but a
device that drops one request would then never be steered again. **Cost.** A run with an unanswered write ends 10 s later.

**Test.** `tests/firmware/test_rig_loan.py`: `test_a_write_that_timed_out_is_not_sent_again_when_the_link_is_back` drops the packets with a socket
filter; `test_a_write_that_a_gateway_holds_up_until_after_the_restore_is_undone`.
