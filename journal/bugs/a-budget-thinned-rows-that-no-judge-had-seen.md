# A budget thinned rows that no judge had seen, and a broken run was held

Found by the model that mended the budget of spread runs, by reading, and shown by playing a run's segments to a host's judge. It was not run on live hosts.

An island was spread over two hosts, and the second one's log came 3,500 rounds late, as after a long cut. A controller there broke `range` in the middle of that time. With all rows the run was `broken`, and with a budget `held`.

**Cause.** The judge does not wait for a host that is far behind. It took that host for lost, found nothing, and ordered those rounds to be thinned. The order then applied to the late rows too.

**Fix.** A round is kept while any of the island's hosts may have rows of it that the judge lacks. A host that left in good order has none.

**Cost.** A spread island is not thinned while one of its hosts is lost, and keeps those rounds for good. It can pass its budget so, and says that it does.

**Test.** `test_a_break_in_a_log_that_comes_late_is_not_thinned_unseen`.
