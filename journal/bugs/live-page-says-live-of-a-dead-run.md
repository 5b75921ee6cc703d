# The live page said "Live" of a dead run, and "ended" of a running one

A model that tested the pages in Chromium killed and froze the run, and took the browser offline for a second. The page knew only an ending or an
error. It also kept an old verdict under the next run's address, and of two tabs the slower got none, since they shared one time of asking.

The server now says when the run has been silent for 3 s, and waits for each tab. The page keeps trying, and turns off what cannot be answered. The
tests are the first and the last in `tests/tools/watch/test_watch_page.py`.
