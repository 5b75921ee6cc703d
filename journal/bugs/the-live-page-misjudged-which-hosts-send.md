# The live page missed a dead host, and took living ones for silent

A model that tested 0.4.0 in a real browser found three faults with one cause: the page knew only each cell's newest round.

- With `--spread`, a dead host was not named while another of its cell sent.
- After host 0 rejoined, the page read its own log faster than the others', and called them silent.
- A silent cell was taken to go on, and its planned events were told by that guess. An event that was injected after its return then seemed to be past, and got no line.

The page now keeps each host's last segment, and the server says whose segments have come in the last second. Events are told by the rounds that were logged, which took out the guess.
I first wanted the feed to say whether more is pending. But it waits for no other host, so an empty answer proves nothing.

The tests are in `tests/tools/watch/test_page_truth.py`.
