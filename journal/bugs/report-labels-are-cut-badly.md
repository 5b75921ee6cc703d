# `report --figures` failed on a name with an emoji, and a narrow page lost its keys

A model that tested the pages in Chromium found these. Vega shortens a label by UTF-16 units, and half a character is not text that can be saved. It
also cuts the end, so two batteries read the same. A key had a fixed place beside its title. A second click on a link changed no address, and so did
nothing.

Names are now shortened in Python, in the middle. On a narrow page a key goes under its title. The tests are the last two in
`tests/tools/report/test_report_truth.py`.
