# Two plug-ins of one run got one another's helper

Found by a model that tested the connectors. Each imported its own `model.py`. Which one ran depended on the engine and on `--workers`.

**Cause.** A process has one module of a name, and the first to import it won.

**Fix.** Each file is tried in a process of its own already. That now tells what it imported, and a run in which one name means two different files is refused.
A table of modules for each plug-in lost: an import inside a function, or a pickle, would not know whose it is.

**Cost.** Such a run needs a helper renamed, even where its islands happened to get a worker each.

**Test.** `tests/firmware/test_plug_in_code.py::test_two_plug_ins_of_a_run_do_not_get_one_anothers_module`.
