# Calling a user's policy

A subclass of `Screened` whose `judge` only returns `None` cost 2.1 times the built-in policy on the virtual engine, and the target was 1.3.
Its own four calls are under 1 µs of a round. The rest was ours. [Watching a user's code](watching-a-users-code.md) has the part that only a live run pays.

| what it paid for | change |
|---|---|
| mypyc sends each method of an interpreted subclass through the interpreter, inherited and private ones too: about twenty a round. | `Subclassed` asks once which methods are overridden, and calls the compiled ones directly. Private methods are `@final`. |
| A policy may keep any message that it is shown, so each datagram and each round got a new one. | A message is filled again if its reference count shows that nothing else holds it. |
| Datagrams were copied into `bytes` for such a node, though no policy sees one. | They are read in place. Only samples are still made anew. |
| If it overrides `prepare`, two sets of tuples told whether it had edited a quote. | The quotes are compared in their vectors. |
| The walk that finds what to prefetch stopped at a class of the user's, and so missed the law's state. | It follows any `Policy`. |

The parts were not timed apart. On a busy Zen 5, a virtual squall of 202 went from 2.4 times the built-in policy to 1.6, and islands of 16 at rest cost 1.2 times after it, in one run each.
On an idle one, a squall of 500 cost 1.13, 1.55 and 1.25 times, against 1.90, 1.70 and 1.48 at `a3b90305`.
The rows, notes, stores and datagrams of fuzzed runs stayed the same, bit for bit, also under policies that keep messages at random and record their values later.

## Options

- **Let a policy declare that it keeps nothing.** `keeps_messages` does that, but users would have to know of it, and a wrong word would corrupt their state in silence. A reference count is right by default.
  `Spare` compares it with that of a message which it has just made itself, as the count differs between compiled and interpreted code.
- **A plain `Screened` beside the user's, for the inherited methods.** `prepare` and `report` share state, so a user who overrides one of them would split it.

## What is left

The interpreter's call of `judge`, a new sample, and the mark that says which node to blame for a crash.

At first `Subclassed` asked only once, so a method that a policy put on itself later was ignored in silence. It now asks at each call, with a look into the instance's and the class's attributes.
