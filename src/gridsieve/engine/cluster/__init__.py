"""A host's way into a live run, on one machine too. ``seat`` is all that a launcher needs.

hosts, parts, ssh       the machines, their folders, and how host 0 starts the others
loop, contacts, stores  the event loop, the connections and the run's store
terms, joining          what hosts must have in common, and how they find or begin their run
parting, collecting     who makes the run folder, and ``gather`` from other machines
"""
