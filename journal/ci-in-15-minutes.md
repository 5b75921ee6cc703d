# CI in 15 minutes

**Problem.** `.ci/run` took 37 minutes on 32 cores. It ran three environments in turn, on at most 16 cores, and the tests on the wall clock eight at a time. There was no time to run it again after a late edit, and a release was lost to that.

## Where the time went

This is one pass over 0.4.1, with 28 workers on a machine that had other work too.

| tests | count | seconds, summed |
|---|---|---|
| Without a clock | 8,515 | 13,017 |
| Of those, three files that use small matrices | 362 | 5,690 |
| On the wall clock | 534 | 4,201 |

**My guess was wrong.** I had expected the site study and the transients to need less work. But each worker had started a BLAS thread for every core, and those spun while they waited for each other. The load was 200, and one test of the fuzzer hit the limit of 300 s.
The command has long limited those threads. The tests call the library directly, and did not.

## The changes

| change | its own gain |
|---|---|
| One BLAS thread in each worker | Those three files and a fourth took 93 s of CPU in all. |
| Two environments in place of three: the oldest Python with the oldest libraries, and the newest of both | A third of the tests without a clock. The oldest libraries now also meet the tests of live runs and hosts, which they used to skip. |
| The two run side by side, on half of the cores each | All 32 cores work, where 16 did. |
| Each test on the wall clock runs in one of the two | Half of those 4,201 s in each, where two environments ran them all. |
| Such a test gets two cores, and not four | 16 at a time, where 8 ran. They have always had to pass on two. |

The limit on BLAS is set in the worker's process, and not in its environment. So the commands and scripts that tests start still have their default threads, which the tests of forks need.

A worker's two cores are no longer neighbors. With two, the test that no controller strays gives its command all of the worker's cores, and a run that counted from core 0 would have passed on the first worker.
One file chose its single core when it was imported, and so pinned three tests of any worker to the machine's last core. It now chooses when the test runs.

**Not done.** One wheel for both installs of Python 3.11 would save CPU but no time, since the builds run side by side. No test was removed, shortened or retried.

## The result

| run | the machine | minutes | outcome |
|---|---|---|---|
| 0.4.0 | idle | 37 to 39 | passed |
| Just after these changes | a load of 100 to over 2,000, with syncs of up to 3 s | 26 | About 55 tests on the wall clock failed, most as an injected event was saved too late. |
| 2447162e | a load of 15 to 60 | 16 | Three tests failed: two that an edit had outdated, and [a real race](bugs/the-live-page-followed-a-guest.md). |
| 08dd2936 | idle, but for one build and a few scripts in its first minutes | 13.5 | passed |

In the last, the builds and the lint took 2.3 minutes, the 9,078 tests without a clock 5.8 in each environment, and the 572 on the wall clock 5.4. 0.4.1 had 8,515 and 534.
[The review](the-review-of-changed-tests.md) lists the tests that went with their code.

**Missed.** `make quick` took 4 minutes and 40 s on 32 idle cores, without a compile, where three were wanted. Its tests took 231 s, which is 9,078 tests of a mean of 0.5 s of CPU, with no few to blame. Running the lint beside them would save about 50 s.
The tests on the wall clock do not stand an overloaded disk, and CI has only 90 s to spare.

## A second pass, at 14 minutes

A sample of 204 tests took 119 s of CPU, 64% of it in child processes. The tests without a clock keep all cores busy, so only the idle stretches could be cut.

| change | its own gain |
|---|---|
| The libraries are installed while gridsieve compiles. | What follows the build took 13 to 17 s on a busy machine. It had taken 25 s on the newest Python and over 45 s on the oldest. |
| The tests' bytecode is cached meanwhile. | Where Python may write none, a worker collects in 9 s of CPU in place of 18, in each of two phases. |
| The 150 seeds of the longest test are 150 cases. | Not measured by itself. It took 70 s and came late in the order, and the last 30 s of that phase had used under half of the cores. |
| Not done: `gc.freeze` after collection, and showing a worker 4 cores in place of 16, so that it forks less | Together 115 s in place of 119, which is within the noise. |
