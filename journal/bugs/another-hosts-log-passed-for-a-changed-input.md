# Another host's log passed for a changed input

**Seen.** On crowded cores, a sound run on two hosts with one file system ended inconclusive: "log.txt has changed since the run began". A policy on host 1 had emptied that file, which an option named.

**Cause.** A host took the ledger's list of outputs only once, when its own plug-ins had started. If the other host told of its log after that, this one still held the file for an input.

**Mend.** It takes the list again whenever that grows. The test has host 1 tell only after host 0, which failed before.
A host whose rounds are all over before the other has started can still fail so, with the message that says what to do.
