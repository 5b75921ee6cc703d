# Any rule of a user's seemed to catch `stealth` in one round

A model that tested plug-ins ran `stealth` under the manual's `Median`, which has no detector. The liar was isolated at once for a wrong result. So were `probe`, `forge` and users' `Disguised` attacks.

`Disguised.tell` set the last estimates, the inputs and the result all to the lie. That follows bit for bit only from the built-in rule.

It now redoes the message with the island's rule. If the result differs, it drops the quotes, searches for inputs by the secant method, and sends what the rule gives.
Just sending the rule's result is not enough: `stealth` aims at the gate's very edge, where one bit too far is proof. So the search prefers results inside the gate, and the estimates are withheld if it finds none.

It costs one call of the rule for each datagram, and up to 26 under a rule of a user's. It varies only inputs and last estimates, so a forger who knows the rule may do worse with false quotes.
The test is `test_stealth_follows_a_users_rule_and_lies_as_much_as_ever`.

A model that tested this found a rule whose own field names a quote, and which raised once the quotes were dropped. The disguise now keeps the quotes for such a rule: `test_a_disguise_keeps_the_quotes_that_a_rule_needs`.
