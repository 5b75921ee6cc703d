# `compare` blamed an attack for a change of the control law, or of a plug-in

One model that tested upgrades compared a run of 0.1.0, and got 16 V of harm in round 13, long before the attack. Another edited a plug-in after a
run, and got 9.8 V for 0.2. The stored run was set against a twin that today's code had made.

A virtual run is now repeated first. If the repeat's plant differs, the repeat takes its place, and a note says so. A live run cannot be repeated, so
it must bear the mark of this version and of today's plug-ins. A mark holds no digest of a program or of what a plug-in imports, so for a live run an
edit to those goes unseen.

Checking only the rounds before the first hijack would be cheaper, but it misses an edit to how a policy treats liars, which is the likeliest. So
`compare DIR` now makes two virtual runs where it made one, unless the run bears this build's mark and has no plug-in or program. The tests are `test_a_change_of_the_controllers_is_not_blamed_on_the_attack` and
`test_a_run_of_the_first_release_is_not_set_against_todays_law` in `tests/tools/report/test_compare.py`.

The second tester's script asked for a refusal, or for the figures from before the edit. Those cannot be had, as the old plug-in is gone. The new plug-in's figures, under a note that says whose they are, are true.
