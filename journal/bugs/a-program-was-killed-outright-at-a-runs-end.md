# A program lost its buffered log and coverage data at a run's end

A model that tested firmware gave this as a lead. Both engines sent SIGKILL to a program after the last round, so it never ran what it does at exit: flushing files, or writing gcov's counts.

The engines now close its input, and wait up to 1 s for it to close its output. All programs of an island or fork server share that second. One that ignores the end of its input costs it in full. A node's crash still kills its program.

A live node also killed its program when it freed its own objects, which I found only because [its CPU time](the-cpu-figure-left-out-programs.md) vanished. Now its parent ends the program.
The test is `test_a_program_may_write_its_files_when_the_run_ends`.
