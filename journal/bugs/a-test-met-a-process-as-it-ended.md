# A test failed if any process on the machine ended as it looked

CI found it once, with the oldest accepted libraries: `test_a_failure_names_the_node_and_is_inconclusive` raised `FileNotFoundError` for `/proc/N/cwd`. Two earlier whole runs of CI had passed.

The tests look for processes that a run left behind by asking psutil for the working directory of every process. One that is ending has lost its directory but is not yet a zombie, and psutil 7.0 lets that error through. With 16 workers, some process is nearly always ending.

`working_in` now reads the link itself, and takes any error for "not there". `tests/firmware/test_program.py::test_a_process_that_is_ending_is_not_left_behind` forces the timing. The product does not ask psutil about single processes. No cost.
