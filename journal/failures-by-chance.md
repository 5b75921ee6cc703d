# Finding the tests that fail by chance

**Problem.** Four full runs of CI in a row each failed by chance, most in one or two of 9,400 tests, and never the same ones. To wait for the next failure takes 14 minutes, and finds one.

## Making them likelier

| method | what ran | failures |
|---|---|---|
| CI on a busy machine, twice | All tests | 3 |
| Two tests on the wall clock share each pair of cores, and a real-time process takes each core for 45 ms every 2 s, as a hypervisor does | 1,470 runs of 635 tests | 10 |
| Eight workers at the lowest priority, under a load of 100 to 650 on 32 cores | 10,400 runs of the tests without a clock | 1 |
| Six workers on one busy core, where a test took over ten times its CPU time | The 182 cases without a clock that have a sleep, a deadline or a watchdog | 0 |

**My guess was wrong.** I expected the tests without a clock to hide short deadlines, and the stalls to break most of those in strict time. Both stood it well. What crowding finds is an order: two processes that start together, of which one had always come first.

## What they were

| failure | cause | mend |
|---|---|---|
| A part outlived host 0. | [Host 0 never waited](bugs/host-0-exited-before-its-parts.md). | system |
| A refused start left files. | The same. | system |
| A sound run was inconclusive. | [Another host's log passed for an input](bugs/another-hosts-log-passed-for-a-changed-input.md). | system |
| A write to a bucket failed. | [MinIO drops the connection after a refusal](bugs/a-write-to-minio-failed-after-a-refused-one.md). | system |
| A resumed run was `broken`. | A killed log had the lies of two rounds beyond its whole ones, and the hijack was dated after them. | system |
| A node lacked one round. | In strict time, a stalled core skips a round. | The test lets time wait, and asks for more rounds. |
| A feed gave nothing. | It gives nothing if the answer takes over a second. | The test awaits the answer. |
| `caught` was not exercised. | No mark is due for a user's attack. The test had relied on trust taking a round to return. | It has a second, plain lie. |
| A federate's voltage was no number. | HELICS printed a warning after it. | The test takes it from a file. |
| A patch had no effect. | The fixture wrote it again for each host, and host 0 read the empty file. | The fixture renames it into place. |
| An island got no round. | The test sorted segments as text, and so damaged the last of eleven. | It sorts by number. |

**Left as they are.** A rig's run lost 5.2% of its rounds, and a run in strict time lost 18% and with them an injected event. In a third, a pause that a test holds back came 27 rounds late, where 10 are allowed. All three verdicts said so, and were rightly inconclusive. Such tests need the two cores that CI gives them: a rig does not wait.

## Processes that a test leaves

| way to find them | trouble |
|---|---|
| The worker's children | An orphan is no longer one. |
| The worker adopts orphans | The code under test then sees other parents, and zombies that nobody reaps. |
| A variable in the environment | A fork shows its parent's first environment, and some tests give their own. |
| **A limit that Linux ignores, `RLIMIT_LOCKS`, set to a number for each test** | It takes one system call for each process of the machine, after each test. |

Only the last was built. With 1,300 processes on the machine it took 3% of a sample's time. No test had left a process, but for the one that trials keep for the next trial, which the fixture now dismisses.
At first it killed a module's S3 server, which a test had asked for by name while it ran. Fixtures that tests share now have a mark of their own.

## A late event that lost a round

An injected `trip` of 15 rounds came when it was over, and ran for 14. A host reads the clock to fix such an event's end, and then posts it. If a round passes in between, the plant begins it a round later, and `events` says so truly.
To make the length exact, each late event would have to begin in a round that is fixed ahead. Gathering and the judge take it to begin when it is read, so that changes what a stored log means, and I left it.
The test now forces both timings. It keeps its assertion while a controller holds time during the post, and is an expected failure when three rounds pass.

## A disk that really stalled

Two syncs took 6 and 11 rounds. The run recorded both, and its virtual repeat rightly had two `disk` events more than the test expected. That test and its twin now expect exactly one for each stall on record.
The repeat also left `agreement` unexercised, since its `disk` events ended the quiet. A measured stall does that only if it lasts over 10 rounds. So after a stall, the two may differ in whether they put `agreement` to the test, and in nothing else.
I first compared with a copy of the scenario without the faults. A second model showed that this left the repeat's verdict unchecked, and could still fail by chance.
