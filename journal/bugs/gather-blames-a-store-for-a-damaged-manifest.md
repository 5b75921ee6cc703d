# `gather` believed a damaged manifest, and sealed an intact store as altered

A model that tested the fixes to `gather` changed one character of a store's digest in `manifest.sha256`. A gathering left the manifest damaged.
One with a longer log copied the wrong digest into a sound manifest, and `explain` reported tampering from then on.

The fix that keeps a lost store named caused it. It read the digests without checking the manifest's own last line.

Now a damaged manifest vouches for no file, for every reader, and `gather` makes a new one if it has logs.
So a store that was altered as well is then sealed as it is: nothing is left to show the change.
The test is `test_a_damaged_manifest_is_made_anew_and_no_store_is_blamed`.
