"""What a launcher would bring its live page."""

from gridsieve.engine.live.glances import Crew, Glance, Glancer, Outlook, Sighting
from gridsieve.ledger import entries
from gridsieve.records import log
from gridsieve.records.payload import Payload
from gridsieve.records.segment import PLANT, SegmentKey

NAMES = ["h0", "h1"]


def progress(island, rounds):
    return entries.Progress(island, 0, 0, 0, 0, rounds, 0)


def of_segment(scenario, segment):
    """A virtual run of one island writes the same segments as a live one."""
    payload = Payload([log.encode("run", segment)]).encode()
    glance = Glancer(scenario).at(entries.Segment([progress(0, segment.rounds)], payload), 0, True)
    rows = [one for one in segment.rows if one.node == PLANT]
    return Outlook(NAMES[:1], [glance], rows=rows, owners={0: 0})


def reach(island, rounds, *seen, helpers=(), **more):
    """Island K runs on host K."""
    key = SegmentKey.first({island: 0})
    crews, sightings = [Crew(key.cell, [island], list(helpers))], [Sighting(key, list(seen))]
    return Glance(island, [progress(island, rounds)], crews, sightings, **more)


def outlook(*glances, **more):
    return Outlook(NAMES, list(glances), owners={0: 0, 1: 1}, **more)
