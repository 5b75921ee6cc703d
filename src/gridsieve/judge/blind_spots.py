"""What bears on an island's verdict, and cannot be told from its records. The verdict names it."""

import numpy as np

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.custom_loads import CustomLoads
from gridsieve.judge.rig_loads import RigLoads
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import CALM, NEVER, TIMELY
from gridsieve.judge.verdict import Liar, PromiseFinding
from gridsieve.records.info import RunInfo
from gridsieve.records.rounding import STEP
from gridsieve.scenario import policies
from gridsieve.scenario.model import Scenario

_IMBALANCE = (
    "{} drew up to {:.3g} A that no load on record explains, which is taken for a capacitor's "
    "current. If it is a load, `agreement` may have failed for that alone, and an incident may "
    "lack its cause: return it as `own_load_a`."
)
_RIG_LOADS = (
    "In {} quiet rounds, the readings of {} moved as if a load had, and no register shows one. "
    "A grid that rings reads the same. If it was a load, give its bus a register for `load`."
)
_DROPPED = (
    "the full socket of {} may have dropped the lie of {}, and its own slow code may have filled it"
)
_ROUNDED = (
    "On {margin.island}, {promise} came so near its limit that the records' rounding decides it: "
    "{margin.clause}, in round {margin.round}."
)
_HANG = "{} {} round {}. A hang of its {} in the {} rounds before that would have left no trace."


class BlindSpots:
    def __init__(self, setting: Setting) -> None:
        self._setting = setting
        self._imbalance = np.zeros(len(setting.grid.names))  # by bus: the most after start-up
        self._stirred = 0  # a rig's quiet rounds

    def see(self, chunk: Chunk) -> None:
        if isinstance(chunk.loads, RigLoads):
            unrecorded = (chunk.loads.shown > CALM) & (chunk.loads.stir <= CALM)
            self._stirred += int((chunk.quiet & unrecorded)[chunk.new].sum())
        if isinstance(chunk.loads, CustomLoads):
            drawn, unsure = chunk.loads.imbalance
            sure = np.where(chunk.started[:, None], np.abs(drawn) - unsure, 0)
            self._imbalance = np.fmax(self._imbalance, sure[chunk.new].max(axis=0))

    def notes(self, findings: dict[str, PromiseFinding]) -> list[str]:
        grid_failed = any(findings[promise].violations for promise in ("agreement", "safe"))
        notes = self._imbalances() if grid_failed else []
        notes += [
            _ROUNDED.format(promise=promise, margin=margin)
            for promise in ("range", "agreement")
            if (margin := findings[promise].margin) and abs(margin.worst - margin.limit) <= STEP
        ]
        if self._stirred and grid_failed:
            notes.append(_RIG_LOADS.format(self._stirred, self._setting.case.island.name))
        return notes + self._hangs()

    def _imbalances(self) -> list[str]:
        grid, bus = self._setting.grid, int(self._imbalance.argmax())
        amperes = 1000 * self._imbalance[bus] * grid.smallest_kw / self._setting.case.island.volts
        return [_IMBALANCE.format(grid.names[bus], amperes)] if self._imbalance[bus] > CALM else []

    def _hangs(self) -> list[str]:
        """Until it is gone, code that hangs looks like a slow round.

        A user's policy dies with its node. A program is awaited, unless its host fails too.
        """
        case, timeline, names = (
            self._setting.case,
            self._setting.timeline,
            self._setting.graph.names,
        )
        if not case.live:
            return []
        running = timeline.running
        if case.settings.control.policy in policies.OPTIONS:
            programmed = [node for one in case.settings.programs for node in one.nodes]
            code, sudden = "program", timeline.away[-1] & np.isin(names, programmed)
        else:  # where time waits, so does an event
            code, sudden = "policy", timeline.away[-1] if case.run.waited else ~running[-1]
        ends = {
            names[at]: ("was gone for good from", timeline.ends[np.flatnonzero(running[:, at])[-1]])
            for at in np.flatnonzero(sudden & running.any(axis=0))
        }
        for hit in case.hits if code == "policy" and not case.run.waited else ():
            if hit.event.do == "crash" and 0 < hit.start < case.rounds:
                ends.setdefault(hit.node, ("crashed in", hit.start))
        if not ends:
            return []
        (node, end), *more = ends.items()
        others = f" The same goes for {len(more)} more there." if more else ""
        return [_HANG.format(node, *end, code, TIMELY) + others]


def dropped_lies(scenario: Scenario, run: RunInfo, liars: list[Liar]) -> list[str]:
    """Where a user's slow code may have filled its own socket, and so never got a lie.

    A stall of its process leaves the same records, so that is neither a miss nor a pass.
    """
    slow = [full for full in run.full_sockets if run.overruns.get(full.node)]
    missed = [liar for liar in liars if liar.must_catch and liar.isolated_by < liar.neighbors]
    if not (slow and missed):
        return []
    island = next(one for one in scenario.islands if one.name == missed[0].island)
    programs = {node for program in scenario.programs for node in program.nodes}
    is_built_in = scenario.control_of(island).policy in policies.OPTIONS
    links = {frozenset(f"{island.name}/{end}" for end in link) for link in island.links}
    return [
        _DROPPED.format(full.node, liar.node)
        for full in slow
        if full.node in programs or not is_built_in
        for liar in missed
        if {full.node, liar.node} in links
        and full.round - 1 <= liar.first_lie < (full.until or NEVER)
    ]
