# Ctrl-Z and `fg` ended a scheduled pause, and the neighbors got the blame

A model that tested live runs found it. The shell's SIGCONT goes to the whole process group, and woke the paused node too.

The fork server now stops it again. That alone leaves a race in which the node sends, so its status page says that it is paused, and it runs no round while that stands.
The test is `test_a_paused_node_stays_so_when_the_shell_wakes_the_whole_run`.
