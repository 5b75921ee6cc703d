# Two threads that read their first scenarios could crash the process

CI found it, once, with the oldest libraries: the script of `test_runs_in_two_threads_go_on_side_by_side` ended with SIGSEGV and printed nothing. That test had always passed before. 0.4.0 has the bug too.

**Cause.** msgspec studies a `Struct` when it first decodes one. Up to 0.22 it hangs the description on the class before it has filled it in, and calls Python to read the annotations of nested types. A second thread that gets its turn there finds the description, and follows a null pointer.
The threads of a live run decode too, so they had the same window, though nobody saw one crash.

**How it was traced.** The kernel's log had the address: the first read of a type in msgspec's `convert`. With the second thread forced in at each call for annotations, 9 of 13 places crashed under 0.21.0, 0.21.1 and 0.22.0, and none under 0.23.0. Under 0.21.0 the address was that of CI.

**Fix.** gridsieve needs msgspec 0.23, which publishes a description only when it is whole. A lock of our own would have had to go around some 50 calls.

**Wrong guess.** Before I had read CI's output, I suspected the new tests on the wall clock. This test is none of them, and a rerun would almost surely have passed.

**Test.** `tests/scenario/test_threads.py::test_a_second_thread_may_cut_in_while_a_process_reads_its_first_scenario`. It forces the timing, and fails under 0.21.0 and 0.22.0.
