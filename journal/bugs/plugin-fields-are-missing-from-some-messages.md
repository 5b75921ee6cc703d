# A policy's fields were missing from an attack's message, and from `previous` after a restart

Found by a model that tested the clients and connectors afresh. Both raised a `KeyError`. A detector of jumps took the blank `previous` for a real
message, and isolated honest nodes.

**Cause.** Malware decoded packets without the fields' names. The blank had no fields and no flag.

**Fix.** Malware names them as its controller does. The blank has the fields, and is flagged `JOINING`.

**Test.** `tests/firmware/test_plug_in_code.py::test_a_policys_fields_are_in_every_message_that_a_plug_in_sees`.
