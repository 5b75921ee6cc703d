# A screening program was judged on lies that its node kept from it

One model read it in the code, and another showed it in three ways. Each gave a sound program `broken` for `caught`, after others had isolated the liar:

- The program needs four lies, and with `every = 10` the 20 rounds in which the liar was still listed held two.
- A link flapped, and those rounds went on repeats of one old message.
- The liar was honest in 18 of them, and then lied again.

The node counted rounds, and the judge's deadline ran on once any lie had arrived. Now the node lists 20 different messages, which lets the program isolate the liar in the second case.

The others cannot be mended in the node. A program's line has no way to say "screen this, but do not use it", so a liar that is listed for `20 + 5N` rounds is not left out within 50. A node also must not know `N`.
Once the liar is unlisted, a program that needs four lies and one without a defence get the very same lines, and give the same answers. So no isolation falls due from a withheld lie until the next that is shown. The liar counts as `uncaught`, so a gate can still ask for more.

The clock is not paused: a program that holds a liar `suspect` by itself is still shown its lies, and fails at the first one after the deadline.

The tests are in `test_screening_program.py`: `test_repeats_of_an_old_message_do_not_use_that_time_up` and the two after it.
