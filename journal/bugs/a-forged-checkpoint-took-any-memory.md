# A forged checkpoint took any memory

It was a known issue, with a test that was expected to fail.

**Cause.** A judge's progress was a pickle, whose reader makes room up to any index.

**Fix.** It is MessagePack with tagged lists, so each array needs its own bytes. Only the code that wrote a checkpoint reads it, so no old one needs a reader.

**Test.** `test_a_checkpoint_of_a_few_bytes_takes_little_memory`, and tests/runfolder/test_checkpoints.py.
