# An event that "will not happen" was in the feed and in `scenario.toml`

A model that tested the core slowed the sync of an injected trip until that was over. `inject` said that it would not happen, and it did not. But the terminal and the feed told of it, and the virtual repeat carried it out and was `broken`.

The launcher handed every saved event to its workers and its log. On one machine it now withdraws one that is over: no worker gets it, the log lacks it, and a further line in the file of events says so. Later events get the indexes that they have without it.
Leaving it out at the gathering would not be safe, since an island that is behind could still have obeyed part of it.

Several hosts [came later](an-event-that-came-too-late-was-still-listed.md).

The test is `test_an_event_that_will_not_happen_is_neither_told_nor_listed`.
