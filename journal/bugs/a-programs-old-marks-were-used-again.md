# A program's old marks were used again in its name

Found by a model that tested 8f5c3ec1. A reinstated node was isolated anew by an answer of 200 rounds before. A node that was mended while it was off came back as `faulty`. examples/cusum.py also isolated a reinstated node again.

**Cause.** Marks stayed until the next answer on that neighbor. A reinstatement was inferred from a message that no policy is shown.

**Fix.** The controller calls `Policy.note_reinstatement`. A mark other than an isolation lapses when the neighbor is not listed.

**Test.** The three tests of old marks and sums in tests/firmware/test_screening_program.py.
