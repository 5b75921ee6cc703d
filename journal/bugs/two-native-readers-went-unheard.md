# Two native readers read an edit in silence

Found by a model that tested 933b71a2. A plant checked a file in Python, and later gave it to a C function that a module of the user's had bound on import. After an edit the run gave status 0, where the version in `code.zip` gives 1. A pool of spawned interpreters did the same.

**Cause.** Use of `ctypes` under any import was taken for a library's. And multiprocessing starts an interpreter without the audit events that were heard.

**Fix.** Use under an import counts if the user's own file makes it. multiprocessing is heard as it opens the pipe to its new interpreter.

**Cost.** With such code, an edit of its data that anybody then reads ends the run, as with other native readers.

**Test.** `test_other_native_readers_of_an_edit_end_the_run_too`.
