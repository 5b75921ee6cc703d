# `inject` and `stop` hung on a suspended run, and were obeyed after Ctrl-C

A model that reviewed 0.4.0 found it by reading, and showed it with Ctrl-Z. The commands waited without a deadline. The kernel kept the request, so the run obeyed it after `fg`, though the user had given up. The live page's reader waited in the same way.

An order now carries its deadline. A deadline alone leaves a race: the run can check it, be suspended, and obey later. So the run first sends a receipt, and then checks. An order without a receipt in 5 s is therefore never obeyed, and the command says so. With a receipt and no answer in 20 s, it says that the order may still be obeyed. The page's reader leaves an open request for its next poll.

The cost is one empty message for each order.

The test is in `test_live_operator.py`.
