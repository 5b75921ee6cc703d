"""The spans of rounds in which an island was split, for the verdict to name."""

from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.energy import in_kwh, in_parts, unserved_kw
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import Array
from gridsieve.judge.verdict import Section, Split
from gridsieve.scenario.equipment import round_hours


class Splits:
    def __init__(self, setting: Setting) -> None:
        self._setting = setting
        self._splits: list[Split] = []
        self._unserved: list[Array] = []  # for each of those, by section, as `in_parts` gives it

    def see(self, chunk: Chunk) -> None:
        if not chunk.sections.split[chunk.new].any():
            return
        grid = self._setting.grid
        labels, dead = chunk.sections.labels[chunk.new], chunk.sections.dead[chunk.new]
        tripped = dead & ~chunk.switched_off[chunk.new]
        lacking_kw = unserved_kw(chunk)
        known = np.asarray(chunk.bus_present[chunk.new].all(axis=1, keepdims=True))
        lacking = in_parts(np.zeros(labels.shape) if lacking_kw is None else lacking_kw, known)
        # What a dead section lacks is known without its rows, since it is all of its loads.
        thinned = self._setting.timeline.thinned[chunk.stretch[chunk.new], None]
        loads_kw = np.sum([kw[chunk.new].clip(0) for kw in chunk.stated[:3]], axis=0)
        lacking += in_parts(loads_kw, dead & thinned & ~known)
        state = np.hstack([labels, dead, tripped])
        changes = (state[1:] != state[:-1]).any(axis=1)
        for first, stop in pairwise([0, *(np.flatnonzero(changes) + 1).tolist(), len(labels)]):
            if not labels[first].any():
                continue
            members = (labels[first] == np.unique(labels[first])[:, None]) & grid.is_bus
            sections = [
                Section(
                    np.compress(own, grid.names).tolist(),
                    bool(dead[first, own.argmax()]),
                    tripped=bool(tripped[first, own.argmax()]),
                )
                for own in members
            ]
            split = Split(chunk.start + first, chunk.start + stop, sections)
            self._add(split, members @ lacking[first:stop].sum(axis=0))

    def _add(self, split: Split, unserved: Array) -> None:
        last = self._splits[-1] if self._splits else None
        if last and (last.until, last.sections) == (split.round, split.sections):
            last.until = split.until
            self._unserved[-1] += unserved
        else:
            self._splits.append(split)
            self._unserved.append(unserved)

    def all(self) -> list[Split]:
        hours = round_hours(self._setting.case.settings, self._setting.case.island)
        return [
            replace(
                split,
                sections=[
                    replace(section, unserved_kwh=in_kwh(parts, hours))
                    for section, parts in zip(split.sections, unserved.tolist(), strict=True)
                ],
            )
            for split, unserved in zip(self._splits, self._unserved, strict=True)
        ]
