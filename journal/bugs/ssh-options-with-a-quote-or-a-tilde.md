# `--ssh` with an open quote gave a traceback, and `~` in `--remote-python` was not expanded

A model that tried the first release saw both. The quote is now refused with the other options. The path was quoted whole for the far shell, and now only after its leading `~` or `~user`.

The tests are `test_bad_host_options_are_refused` and `test_a_remote_python_may_lie_in_the_home_folder`. It costs nothing.
