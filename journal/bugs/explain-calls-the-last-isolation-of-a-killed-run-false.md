# After a kill, `explain` called the last isolation of a real liar false

A model that tested live runs found it. A segment holds the reports of a round or two beyond the rounds that it counts. So `verdicts` had the isolation, and `events` lacked the hijack.

Dropping those rows would have made the tables agree, and lost an isolation that the terminal had announced. They stay. `explain` takes the hijacks after the last counted round from the scenario, and calls no isolation of such a round false.

The test is `test_an_isolation_that_was_logged_after_the_last_whole_round_is_not_false`.
