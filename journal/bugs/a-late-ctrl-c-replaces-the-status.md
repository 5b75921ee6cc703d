# Ctrl-C just after the verdict replaces the exit status

A model's load script met it in one of 200 live runs. The command printed its verdict, and died of SIGINT.

**Cause.** Python puts the default handlers back before it clears its modules. A signal in that time ends the process. The folder is complete by then, and the status is never a false 0.

**Weighed, and not built.** Ignoring the signals from the verdict on would also make Ctrl-C useless against a plug-in's thread or destructor that hangs at the exit.

**Test.** `test_ctrl_c_after_the_verdict_leaves_its_status` sends the signal from a destructor, and is expected to fail.

**Mended since.** The signals are ignored from the last exit handler on. Threads and other exit handlers come before that, so Ctrl-C still ends those. Only a destructor that hangs needs SIGKILL. The test passes.
