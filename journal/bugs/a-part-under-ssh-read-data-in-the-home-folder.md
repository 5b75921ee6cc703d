# A part that ssh started read a plug-in's data in the home folder

Found by a model that tested 8f5c3ec1. It failed, or read another file of that name and gave status 0.

**Cause.** The part was not told host 0's working folder.

**Fix.** It changes to that folder, and the data is in the run's mark.

**Test.** `test_a_part_that_ssh_starts_works_in_the_first_hosts_folder`.
