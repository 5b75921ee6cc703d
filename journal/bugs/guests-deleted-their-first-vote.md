# Guests deleted their votes if host 0 was killed as the run began

A model that tested starts by ssh found it. Entry 0 named the guests' disks as voters. They had not joined yet, so each took its start for void and removed its part. The same command then failed for good, as too many disks were replaced.

**Fix.** A disk that has voted for a first entry stays, unless the start is refused.

**Test.** `test_a_guest_keeps_its_vote_if_it_is_ended_before_it_has_joined`.
