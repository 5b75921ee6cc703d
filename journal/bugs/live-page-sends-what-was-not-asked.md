# The live page sent a hijack again on Enter, and crashed a node for too short a time

A model that tested the pages in Chromium pressed Enter in the load's field, clicked twice, and left that field empty. One form held all controls. A
crash for 0.5 s lasted 31 rounds, since the page worked out `until` from an old round. 8 of 20 clicks on the feed were lost, as each update rebuilt
it.

Only the event's own field is now a form. An injected event may say `for`, and the run works out `until` once it has chosen `at`. The feed keeps its
elements. The tests are `test_only_what_the_user_asked_for_is_injected` and `test_a_line_of_the_feed_outlasts_the_news` in
`tests/tools/watch/test_watch_page.py`.
