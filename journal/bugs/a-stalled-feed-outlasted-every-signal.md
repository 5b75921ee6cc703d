# With a stalled reader of the feed, only SIGKILL ended the command

A model that tested 0.4.0 gave `--feed` a pipe whose reader stopped. `--timeout`, Ctrl-C and SIGTERM did nothing, and no verdict was printed. The write blocked in the thread that shows progress, which no signal reaches, and every way out waited for that thread.

The pipe no longer blocks. Lines that it cannot take wait in memory, as the calls did before, and go out in pieces that end with a line. After the verdict, the command waits for as long as the reader keeps taking lines.

The cost: a reader that takes nothing for 5 s after the verdict misses the rest, and the command says how many lines that is.

The test is in `test_stalled_feed.py`.
