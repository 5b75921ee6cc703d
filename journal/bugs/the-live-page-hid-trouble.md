# The live page hid trouble

A model that tested 0.4.0 in a real browser found these.

| fault | mend |
|---|---|
| One overload pushed every isolation out of the feed. | Each kind of line has its own 80 places. |
| An island with all nodes down had the only green square. | It is dark grey. |
| A tile said "1 isolated" though the rest was down. | It counts both. |
| A long name hid a tile's status. | The tile wraps. |
| Find did nothing unless the name was exact. | Enter takes a part of a name, or says that there is none. |
| `/evidence` with a round of 5,000 digits gave HTTP 500. | It gives 400. |

The tests are in `test_watch_fleet.py` and `test_watch_page.py`. The verdict's sentences also have a line each now, and `--watch` on another host says that host 0 has the page; those two have no test.
