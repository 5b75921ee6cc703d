# The report led with the mildest incident, and labelled events that were over

A model that tested 0.4.0 in a real browser found these.

"The gravest incident" was the longest, so an overload of 3% went before a collapse. Incidents now rank by their excess times their length, and the header has all the time outside the limits.
A label had room until the next event, and so stayed in view long after its own had ended. It now lasts while its events do.
A drag to zoom also picked the node under it, and a card that was `not_exercised` showed a margin.

The tests are at the ends of `test_report_truth.py` and `test_report_browser.py`.

The same model objected that a node under `drive` counted as a liar, though the report's page of the manual said that a liar sends a false value. I first wrote an expected failure for that.
But the glossary counts every hijacked node, and without it a gate on `uncaught` would pass a hijack that nobody noticed. So the count stays, and the page and the table's heading now say what it is.
