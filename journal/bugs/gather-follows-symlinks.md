# `gather` wrote and deleted through the links in a stranger's folder

A model that tested the records found it, with a tar file whose `verdicts.parquet` led to a file of the receiver's. Tables were opened in place, and stale files were globbed through whatever a name led to.

Every command that reads a run folder now first walks the names that a run owns, and refuses a link, a pipe or a device. One check at the door seemed safer than `O_NOFOLLOW` at each of some forty opens, several of them inside PyArrow.
It does not guard against somebody who changes the folder while the command runs. The default folders of `export` and `compare` may be no links either.

The tests are `test_gather_follows_no_link`, `test_no_command_reads_through_a_link` and the two after it.
A folder whose tables were linked to another disk on purpose is now refused too. A link to the whole folder still works.
