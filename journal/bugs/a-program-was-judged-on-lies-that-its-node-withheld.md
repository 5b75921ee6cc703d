# A screening program was judged on lies that its node kept from it

One model read it in the code, and another showed it in three ways. Each gave a sound program `broken` for `caught`, after others had isolated the liar:

- The program needs four lies, and with `every = 10` the 20 rounds in which the liar was still listed held two.
- A link flapped, and those rounds went on repeats of one old message.
- The liar was honest in 18 of them, and then lied again.

The node counted rounds, and the judge's deadline ran on once any lie had arrived. Now the node lists 45 different messages, and the program isolates the liar in all three cases.

No number is enough for all. A program's line has no way to say "screen this, but do not use it", so a liar that is listed for `20 + 5N` rounds is not left out within 50. A node also must not know `N`.
Once the liar is unlisted, a slow program and one without a defence get the very same lines, and give the same answers. So the node records the unlisting in `left_out`, and a deadline that is missed after it leaves the island inconclusive.

**My first mend was wrong in two ways,** as a third model showed. It kept 20 messages and let such a program pass, so one without a defence was `held` against `every = 2`. And it guessed the unlisting from a mark of `suspect` and a lie that did not arrive, so one lost datagram spared a program that only ever suspects.

The tests are in `test_screening_program.py`: `test_repeats_of_an_old_message_do_not_use_that_time_up` and the three after it.
