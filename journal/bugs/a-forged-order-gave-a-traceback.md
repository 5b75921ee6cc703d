# A forged order gave a traceback

It was a known issue, with a test that was expected to fail.

**Cause.** An order with a right checksum was believed, though its event was of no kind.

**Fix.** Such an order cannot be read, and the error says so.

A model that tested strangers' folders also had a resume run a plug-in that a forged order named. Such an order cannot be read either.

**Test.** `test_a_forged_order_is_named_without_a_traceback` and the next.
