# A forged order gave a traceback

It was a known issue, with a test that was expected to fail.

**Cause.** An order with a right checksum was believed, though its event was of no kind.

**Fix.** Such an order cannot be read, and the error says so.

**Test.** `test_a_forged_order_is_named_without_a_traceback`.
