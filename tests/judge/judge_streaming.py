"""Judge a run folder as if the run were going on, and no later fact were known."""

import dataclasses
import random

from msgspec.structs import replace

from gridsieve.judge import blocks
from gridsieve.judge.island import IslandJudge
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import NEVER


def as_of(case, watermark):
    """No later event or first lie, no end of what lasts, and not even the length of the run."""

    def end(until):
        return until if until < watermark else NEVER

    def seen(round):
        return round if round is not None and round < watermark else None

    events = {number: event for number, event in case.events if event.at < watermark}
    return dataclasses.replace(
        case,
        rounds=watermark,
        run=replace(case.run, rounds_run=watermark, interrupted=True, gone=[]),
        settings=replace(case.settings, events=list(events.values())),
        numbers=list(events),
        hits=[
            hit._replace(until=end(hit.until), first_lie=seen(hit.first_lie))
            for hit in case.hits
            if hit.start < watermark
        ],
        faults=[
            fault._replace(until=end(fault.until)) if fault.kind in ("restart", "lost") else fault
            for fault in case.faults
            if fault.start < watermark
        ],
        syncs=case.syncs[case.syncs["start"] < watermark],
        problems=[],
        unrun=set(),
    )


def streamed(case, seed):
    """In blocks of a drawn length, with a watermark that is now ahead of them and now behind."""
    draw, damage = random.Random(seed), []
    judge, watermark = IslandJudge(as_of(case, 1)), 1
    for block in blocks.read(Setting(case), draw.choice([7, 37, 100, 256]), damage):
        judge.feed(block)
        watermark = min(max(watermark, block.stop + draw.randint(-60, 30)), case.rounds)
        if draw.random() < 0.5:
            judge.advance(watermark, as_of(case, watermark))
    return judge.close(case, damage)
