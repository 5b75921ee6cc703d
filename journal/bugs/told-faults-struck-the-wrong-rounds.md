# Told faults struck the wrong rounds

A model that tested the operator's tools found three flaws of `verify --outside`.

- A `network` fault or a `partition` ended the quiet of islands that ran within one host, which turned a broken `agreement` into `held`. It now strikes only links, and ways to a plant, that cross that network.
- The default slack of a told pause, 1 s on each side, counted as an absence. That made a sound run inconclusive. If the run has measured the absence, its times now count.
- A host's index named only its first machine. `run.json` now says which host a machine `replaces`.

The tests are in tests/judge/test_outside_faults.py.
