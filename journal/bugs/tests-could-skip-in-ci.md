# A test could skip in CI for want of a program

Found by a model that listed the known bugs. Without ngspice, libmodbus, Chromium, sshd, OpenMP or a compiled install, CI would have passed with those tests unrun.

**Fix.** CI gives pytest `--no-skips`, under which a skip is a failure. Only tests marked `machine` may still skip: for AVX-512 IFMA, a third core or root, which CI cannot install.

**Test.** `pytest --no-skips -k compiled` fails on an uncompiled install.
