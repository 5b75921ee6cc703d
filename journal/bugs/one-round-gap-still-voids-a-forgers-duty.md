# A pause of one round in a forgery switched `caught` off

A model that tested the fixes to the judge paused a forger once in the middle of 90 rounds. Nobody marked it, and the run gave status 0.
A gap in every 20 rounds did the same for plain lies and dead sensors.

A forger's duty began only after 51 unbroken connected rounds. The other clocks left out the first 20 rounds after any gap, however brief.

A duty now also begins for a forgery that is seen in part, and counts the rounds that are seen. A link is steady if it was connected for most of the last 40 rounds.
The tests are `test_a_gap_in_the_middle_of_a_forgery_only_stops_the_clock` and the next two in `tests/judge/test_duties.py`.

That still left out [a link that is down half of the time](a-flapping-link-switches-caught-off.md), so the rule has since been replaced.
