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
