# A write to MinIO failed after a refused one

**Seen.** The test that the first value stands failed once, with "error sending request" after 12 ms.

**Cause.** MinIO closes the connection after it has refused a conditional write, and the client may use it again before it notices. Of 1,600 writes that followed a refusal on busy cores, 419 met a reset. The client repeats a read, but no conditional write. A store's first write is always followed by a refused one, which tries whether the server has such writes. The protocol tries again, so a run only lost time.

**Mend.** The store sends such a write once more. That is safe, since a write that meets its own value already counts as done. A fake server resets the first connection in the test.
