# A live program got gridsieve's PYTHONPATH

Found by a model that tested 8f5c3ec1. A Python program imported gridsieve's packages in place of its own, or died of another version's standard library.

**Cause.** Fresh interpreters were given their import path through that variable, and handed it on.

**Fix.** They get it in a variable of gridsieve's own, which they remove as they start.

**Test.** `test_it_has_the_callers_python_path_and_no_other`.
