# A core that is offline shifted the others

A model that tested 0.4.0 read this in the code. psutil lists only the cores that are online, and gridsieve took a core's place in that list for its number. So it measured the load of other cores than its own, which misleads the advice on `--slowdown`.

It now reads the numbers from `/proc/stat`. The test is `test_a_core_is_found_though_one_before_it_is_offline`.
