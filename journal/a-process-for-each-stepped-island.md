# A process for each stepped island

**Problem.** `start` loaded plug-in files in the caller's process, without the run's copy or its seeds. A second run tested the first one's text, and episodes did not repeat.

| option | outcome |
|---|---|
| Switch the view, the modules and the generators at each step | Not built. It patches `open` in a notebook's process, for its other threads too, and cannot unload a native module. |
| Run everything in other processes | It would cut a class off from the training loop whose model it shares. |
| **A process for each island that has a file or a program** | Chosen. It enters the copy and is seeded by the same calls as a worker of `run`. Classes alone stay with the caller, and get generators of their own for each step. |

It costs an interpreter's start for each such island and episode, and a message each way for each step.

**Wrong guess.** I expected equal rows once the seeds were equal. But the engine reverses the nodes' order in odd rounds unless users' code is watched, and so the nodes got each other's draws. Only a test that compares with `run` showed it. And a model that tested it started a run in a thread, whose end killed these processes. They now end with their pipes.
