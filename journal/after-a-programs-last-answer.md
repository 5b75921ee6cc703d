# After a program's last answer

**The problem.** Only the next question shows that a program has died, and the last answer of a life has none. [An earlier mend](bugs/a-program-crashed-unseen-after-its-last-answer.md) waited up to 1 s for the program to stop computing, and then looked. Three kinds of program still passed:

- One that slept, or waited for a child, and then died. Any sleep looked like the wait for the next line.
- One that computed for over 1 s, or never came back at all.
- In a live run, one that was still working when a `crash` killed its node. It was killed too.

| option | outcome |
|---|---|
| Judge the exit status once the input is closed | A sound program may exit with an error at the end of its input, and a crash must not look like that end. |
| Ask one more question | The program would log a round that the run does not have. |
| Always wait `timeout_s` | It costs seconds for each run and crash, and trips the watchdog of a sound program. |
| Ask the kernel whether it waits for its input | Exact for a blocking read, and free. But a main loop that looks for input and sleeps is never seen to wait. |
| Always send a blank, and see whether the pipe empties | Exact for any program. But at the run's end the blank is a last line without a newline, and `for line in sys.stdin` then fails before it saves its files. |
| **Ask the kernel, and send the blank only if no thread waits for input** | Chosen. |

So a program is done when it is back at its input. If it dies before that, it has crashed. If it does not read the blank in `timeout_s`, it hangs, just as it would have with a line.
At the run's end the blank comes only after 1 s, so that a program which merely naps never sees one. Before a crash it comes at once, since the program is killed next, and should not live beside its successor.

A live crash still kills the node on time. The fork server keeps the program until it is done, as it already did while an answer was due. It is not that program's parent, so it may not learn the exit status. Any end counts there, since no program can know of the crash.

**Wrong guess.** I took a `wchan` of 0 for a kernel that does not tell. A test of a hang then passed as `held`. Linux's scheduler leaves a task on its queue for a while after it falls asleep, and shows 0 until then: in 14 of 120 first sleeps on three crowded cores. The watch now looks again, and asks about the program's keeper to find a kernel that never tells. On such a kernel any sleep still passes for a wait.

**The blank still lost files.** A model that reviewed this ran 13 sound programs in C, Python, Node, Java and the shell against the last release. Four of them now failed on the blank before they saved their files. Three looked for input with `poll` or `select` and no timeout, and then read a whole line. One sat behind a wrapper that used `splice`, which sleeps in `pipe_wait_readable`.
That sleep now counts as a wait, and so does `pipe_wait`, the name before Linux 5.6 (not tried). At the run's end, a program gets no blank if it has slept 10 times or spent 10 ticks in the kernel during its 1 s, as any polling loop does. Only input could tell it from one that hangs in such a loop, and no input is harmless then. One that sleeps for good, or only computes, is still found.

**What it costs.** A program that only ever polls gets 1 s more at the run's end. One that never sleeps can run for 1 s beside its successor after a live crash.

**What no rule can tell.** A program with a thread in `read`, `poll` or `select` is ready for its next line. It may have a timer that is about to kill it, but so has a sound program with a watchdog. The kernel does not say what a thread polls for, so a wait on a socket with a timeout passes too. `test_two_worlds_are_alike_once_it_waits_for_input` has two such worlds.

The tests are in `tests/firmware/test_last_answer.py`.
