# Another host replaced a failed gate's JUnit file with a green one

Found by a model that tested 8f5c3ec1. On a shared folder, the host without a verdict wrote last, and wrote no cases.

**Cause.** Each host cleared and wrote the file.

**Fix.** Another host writes it only if it has the verdict. The feed's `verdict` line now has the gate's outcome too.

**Test.** `test_only_the_host_with_the_verdict_writes_the_outcome`.
