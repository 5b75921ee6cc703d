# A host that gave up announced an isolation that no verdict had

A model that tested [the holding back of news](a-cut-off-host-announced-what-it-could-lose.md) cut a host off until after the end. As it exited with 3, it announced an isolation, also in its feed. Host 0 said `held`, and that the hijack had never lied.

The end of the command released all news, whether or not the log had been taken. If it has not, the terminal now lists each isolated node and broken promise as not confirmed, and feeds get nothing. Keeping silent had been tried before, and hid them from the operator.
The verdict's note on idle hijacks now says that it goes by the records. That is a change of words only: host 0 cannot tell such a host from one that crashed.

The test is `test_news_that_no_verdict_has_is_not_given_as_confirmed`.
