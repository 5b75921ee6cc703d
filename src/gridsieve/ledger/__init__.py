"""The ledger: what lets a run outlive its machines, and have exactly one verdict.

A *store* gives each name one value for ever. The *ledger* is a numbered series of entries in it.
Each start of a host is a *writer*, whose *log* is a series of segments. An island has one *owner*
in each *epoch*, and a round counts once it is in a segment that the store has confirmed.

    store, entries      names, and what is written under them
    state, placement    what the entries add up to, and where islands go; no I/O
    proof               how a reader notices a hole, a fork or an old copy
    log, watch, member  one writer's part in the protocol
    folder, bucket      stores on a file system and in S3
    registers, hosts    the store on the hosts' own disks, with ``disk``, ``transport``, ``repair``

Only ``folder``, ``bucket``, ``disk`` and ``transport`` do I/O. The rest runs unchanged in a
seeded simulation. journal/the-ledger.md has the reasons.
"""
