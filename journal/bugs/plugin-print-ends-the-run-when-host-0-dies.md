# Over ssh, a plug-in that printed ended the run as soon as host 0 died

A model that tested the hosts found it. The workers printed into the ssh connection, and a broken pipe counted as the plug-in's failure.

A part that ssh has started now prints to a temporary file, and passes on its end when it exits. Host 0 never showed more than that.

The test is `test_a_plug_in_may_print_after_host_0_has_died`. What a plug-in prints now takes room on its own host until the part ends.

That test at first gave the far host only 3 s to start, and failed when I made its ssh 4 s late. It now always has that delay, and `--wait 20`. It still fails without the fix.
