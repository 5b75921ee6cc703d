"""The logs of a live run in formats 2 to 4, which had no ledger.

Each host logged by itself, and kept its own controllers across its starts. So what counted has to
be worked out: where a stop ended a cell, which events were obeyed, and on which disk a host came
back. That is done once, here, and gives the same ``History`` as a ledger does.
"""
