# Native calls hid their failures

Found by a model that reviewed the code of 8f5c3ec1. No command is known to show any of these.

**Cause.** `open_frame` took a released view. A failed `recvmmsg` was an empty socket, and a failed count of drops was 0. Signing imported a private module of PyNaCl.

**Fix.** One check of views serves all three readers. A failed receive raises. Where the kernel does not count drops, a node that skipped rounds records that its socket may have been full. Signing uses the public call if the private module is gone.

**Test.** tests/system/test_native_failures.py. No kernel without `SO_MEMINFO` was tried.
