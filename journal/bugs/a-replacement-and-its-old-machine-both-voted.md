# A replacement and its old machine both voted

A model that tested several hosts parted host 0 from hosts 1 and 2, and started a replacement for host 1 beside host 0. Each side had two of three votes. Host 0 said `held`, and the other side `broken`.

**Cause.** Votes go by a host's index. [An earlier mend](a-replaced-host-voted-twice.md) kept a replacement from backing a stand-in, but not from backing host 0.

**Mend.** A start on an empty disk backs host 0 only once so many hosts have answered it that the rest, with its old machine, are no majority. Discounting every host at a new address was weighed. But that misses a replacement at the same address, and would hold long after all had met it.

**Cost.** Of three hosts, if one is lost for good and another then loses its disk, the run is inconclusive until `gather --hosts`. Nothing tells that from the partition.

**What failed.** My first form went by the empty disk alone. A model that tested it restarted the replacement once, and got both verdicts again. The part's file now says that its disk came in late.

**Test.** `test_a_replacement_backs_host_0_only_if_its_old_machine_can_have_no_majority`.

## The mark never cleared

A model that tested that mend found its cost. A disk stayed marked as late for the rest of the run. So if its host restarted at any later time, while one of three hosts was lost, the run was inconclusive.

What lets a replacement vote is that enough hosts have heard of it, and a restart does not undo that. The mark is now cleared as soon as they have. The test is `test_a_replacement_that_has_met_the_others_backs_host_0_after_a_restart_too`.
