# True words on a breaker excused agreement

A model that tested grids found two cases, and a review had named the rest. The judge called a node a false watcher of all its breakers by its attack's name.

- Liars that only hid one opening switched `agreement` off through closed breakers, on which they told the truth. Shares 0.11 apart were `held`.
- Liars that feigned openings did so in an island in which no line ever opened.
- A plug-in that hid an opening never counted, so `agreement` was `broken` outside its assumptions.
- Two false watchers excused a node's doubt of its own sensors, however many true ones there were.

`watchers` is now asked only of breakers that have really opened. `claims` records the contacts that a liar signed, and a watcher is false only where its word was. False watchers mislead a node only if they are at least half of that breaker's. Older folders go by the attack's options.

It costs a column of `claims`, and one more parse of each datagram that carries a lie. It also shows a miss of the stock controller: if one of only two watchers feigns an opening, the tie counts as open, and `agreement` breaks. That is an expected failure.

The tests are in tests/judge/test_sections.py, such as `test_a_watcher_is_false_by_what_it_signs`.
