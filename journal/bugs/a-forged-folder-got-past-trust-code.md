# A forged folder got past `--trust-code`

A model that tested strangers' folders ran its own code through a tape's event and through `compare`, and had `replay --policy` pack the receiver's private files.

**Cause.** A tape could name any plug-in of the whole scenario, though only the replayed ones were asked about. `compare` never asked, and nothing asked about `files` or options.

**Fix.** runner/trust.py is the one gate of `replay`, `fuzz`, `compare` and `export`. A sweep may name a scenario only in the working folder or beside itself. A tape may name only the attacks of its island's stated events. `compare` of a folder with code now needs the flag.

**Test.** tests/tools/test_trust.py, which gives such a folder to every command and call.
