# Restarting a node that had been hijacked and reinstated by `inject` ended the run

A model that tested live runs found it. A reinstatement sends the hijack again with its new end. A restarted node read both copies at once, and its heap compared two events.

Malware now keeps its events by number, and a later copy only moves the end. The test is `test_a_restart_reads_all_orders_as_they_stand`.
