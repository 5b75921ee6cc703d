# The live page lifted an isolation whose neighbors were paused, and counted four silent nodes for one

A model that tested the pages in Chromium found these. The page took the worst mark of a node's running neighbors. So an isolation went with them, and
a cut node's word made all of its neighbors silent. A spoofer that had been left out was "unnoticed" once it stopped, and the header named the
scenario's policy though no island ran it.

An isolation now stands until it is lifted or its disk is lost. A node is silent if no neighbor hears it. The tests are the last five in
`tests/tools/watch/test_watch_fleet.py`.
