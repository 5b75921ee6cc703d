# Check and run disagreed on switches

A model that tested made-up sites found two cases.

A short circuit behind a relay was refused as a load that is too large, in a round in which its line was open. The search for wrong units closed every line, and ignored relays. It now refuses a load only if no part that those switches could leave can be carried. My first form spared only parts without a converter, and a model that tested it put PV on the faulted feeder. So a wrong unit behind a relay shows as a trip in the run.

`check` said that an island stays inside the assumptions, though the cut-out of its plain liar left too little for the load. It now counts each such cut-out as a trip until the reinstatement, unless the policy is `average` or `trim`, which isolate nobody.

The tests are the last three of tests/tools/check/test_check_agrees.py.
