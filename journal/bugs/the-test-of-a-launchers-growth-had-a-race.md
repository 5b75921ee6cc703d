# The test of a launcher's growth had a race

It failed once in a full test run. Nothing had leaked: at the same point of each of eight rejoins, both launchers had the same threads and descriptors to within three, and the same memory to within 1 MB (4 runs).

The test took its first count just as the rejoined host began to open its eight connections to its backup. Once those were open, the backup had six threads and seven descriptors more, which is over the test's limit. It passed only if its last count came as early.

It now waits for those connections before each count, and leaves out those that serve the rejoined host. The limit, the failures and the deadline are the same. It fails if one thread is leaked for each rejoin.

The test is `test_a_launcher_does_not_grow_with_the_failures_of_another_host`. The first guess was a leak from the latest changes.
