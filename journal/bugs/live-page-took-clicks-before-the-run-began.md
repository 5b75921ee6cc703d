# The live page offered its buttons before the run had started

Found when the page's own test failed on one busy core: it clicked `Hijack`, and the run's log had no event.

**Cause.** The page is served during the warm-up, when the run refuses every order. That this click came so early is inferred; the page's answer was not kept.

**Fix.** The buttons wait for the first round.

**Test.** `tests/tools/watch/test_watch_page.py::test_nothing_can_be_ordered_before_the_first_round`.
