# An option of `inf` ended a run whose parts host 0 started

A model that tested the hosts found it. The scenario went to the other hosts as JSON, in which `inf` becomes null and a date becomes text.

It now goes as a pickle, on the standard input of a command that host 0 itself has started. The hosts' own connections still accept none.

The test is `test_the_parts_that_host_0_starts_get_every_value_that_toml_has`. It costs nothing.
