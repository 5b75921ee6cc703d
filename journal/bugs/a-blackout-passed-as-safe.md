# A blackout passed as safe

A model that tested made-up sites found it. A clinic was at 0 V for ten minutes of a compressed day, and `safe` was `held`. A blackout had the allowance of any excursion, 20 of 200 rounds, and none at all was judged in the first 200.

A bus under 0.1 now breaks `safe` at once, in any round, unless the scenario has left its section dead. With dynamics, a dead bus is still dark in the round in which it gets its source back. So a spell of darkness that began as dead keeps the usual allowance.

My first form asked for a cause in each dark round. It blamed the controllers for the round in which a restored feeder was charging. Now only the round in which a bus goes dark needs one.

It costs this: a scenario with a brief outage of all sources, which was `held`, is `broken`. The tests are in tests/judge/test_blackouts.py.
