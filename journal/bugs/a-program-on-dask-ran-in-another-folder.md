# A program on Dask ran in the worker's folder

Found by a model that tested 8f5c3ec1. It went without its settings, and a sweep that held at home was `broken`.

**Cause.** Only a plug-in file got a process whose folder could be changed.

**Fix.** A scenario with a program gets one too.

**Test.** `test_a_program_runs_in_the_sweeps_folder_and_the_worker_stays_in_its_own`.
