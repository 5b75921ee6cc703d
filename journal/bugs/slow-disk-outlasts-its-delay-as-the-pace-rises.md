# A scheduled slow disk outlasted its delay while the pace rose

A model that tested live runs found it. The delay was turned into seconds once, so it spanned more rounds as those grew shorter.

The writer now sleeps round by round. The test is `test_a_slow_disks_delay_is_in_rounds_while_the_pace_changes`.
