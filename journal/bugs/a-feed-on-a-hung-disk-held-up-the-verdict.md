# A feed on a hung disk held up the verdict

A model that tested from outside froze the file system of `--feed`. The terminal stopped, and no verdict came, although the run's own disk was sound.

A write to a regular file blocks whatever its flags, and it blocked the one thread that also serves the terminal.

Each write now has a thread, and goes on by itself after a second. At the end the command waits 5 s for it, as for a pipe's reader.

The test is `test_nor_does_a_disk_that_hangs`.
