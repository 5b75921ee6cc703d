"""Promise 5: isolations are synced before they count, and outlive restarts and lost disks."""

import math

import numpy as np

from gridsieve.judge import stores, windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.ledger import standing
from gridsieve.judge.promises.check import Check
from gridsieve.judge.promises.commits import Commits, Start
from gridsieve.judge.setting import Setting
from gridsieve.judge.tables import reading
from gridsieve.judge.terms import HIJACKED, NEVER, PHYSICS

TOLD = 50  # rounds of connection after which a neighbor has heard of an isolation
HANDED_BACK = 100  # rounds of connection in which it must hand that back


class Durable(Check):
    promise = "durable"

    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self._commits = Commits(setting, self.ledger)
        # By edge: the start and end of each spell in which the subject was held hijacked.
        self._spells: list[list[list[int]]] = [[] for _ in range(self.graph.edges)]
        self._intact = True

    def see(self, chunk: Chunk) -> None:
        self._intact = chunk.verdicts_intact
        self._commits.see(chunk)
        self._synced(chunk)
        isolated = chunk.held == HIJACKED
        if not isolated.any():
            return
        flips = (isolated != windows.previous(isolated, False))[chunk.new]
        for row, edge in zip(*flips.nonzero(), strict=True):
            if isolated[chunk.new][row, edge]:
                self._spells[edge].append([chunk.start + int(row), NEVER])
            else:
                self._spells[edge][-1][1] = chunk.start + int(row)
        if any(self.setting.faults.reinstated):
            self._lifted(chunk)

    def close(self, problems: list[str]) -> None:
        for edge, spells in enumerate(self._spells):
            for _, end in spells:
                if end < NEVER:
                    self._ended(edge, end)
        for start in self._commits.starts:
            for edge in self.graph.listening(start.node):
                if self._spells[edge] and self._honest(start.node, start.round):
                    (self._reloaded if start.intact else self._handed_back)(start, edge)
        for node in range(self.graph.size):
            if self._honest(node, NEVER):
                self._stored(node, problems)

    def _synced(self, chunk: Chunk) -> None:
        rows = chunk.changes
        for at in np.flatnonzero(rows["verdict"] == HIJACKED):
            round, observer = int(rows["round"][at]), int(rows["observer"][at])
            if not self._honest(observer, round):
                continue
            self.ledger.exercised = True
            synced = float(rows["synced_round"][at])
            if 0 <= synced <= round or (math.isnan(synced) and self._starting(observer, round)):
                continue
            when = "never confirmed" if not synced >= 0 else f"confirmed only in round {synced:.0f}"
            words = f"it reported an isolation whose write was {when}"
            self.ledger.fail("synced before it takes effect", round, self.names[observer], words)

    def _lifted(self, chunk: Chunk) -> None:
        graph = self.graph
        reinstated = np.array(
            [min(rounds, default=NEVER) for rounds in self.setting.faults.reinstated]
        )
        clean = chunk.honest & (chunk.rounds[:, None] >= reinstated)
        able = chunk.honest & chunk.present & (self.timeline.disk[chunk.stretch] == 0)
        overdue = (chunk.held == HIJACKED) & clean[:, graph.subject] & able[:, graph.observer]
        waited = windows.streak(overdue)

        def describe(_: int, edge: int) -> tuple[str, str]:
            observer, subject = graph.ends(edge)
            return observer, f"it still holds {subject} hijacked, which an operator has reinstated"

        self.ledger.gauge(
            chunk,
            "rounds until a reinstatement",
            np.where(overdue, waited, -1),
            (PHYSICS, "rounds"),
            describe,
            doubtful=chunk.murky,
        )

    def _ended(self, edge: int, round: int) -> None:
        """An isolation may end with its observer's process, or on an operator's order."""
        observer = int(self.graph.observer[edge])
        restarts = [one.round for one in self.setting.faults.restarts if one.node == observer]
        if round in restarts or not self._honest(observer, round):
            return
        # One order lifts one isolation, and that again whenever a lost disk brings it back.
        lifts = [end for _, end in self._spells[edge] if end < round and end not in restarts]
        if not self._reinstated(edge, -1, round) or not (
            self._honest(int(self.graph.subject[edge]), round)
            or self._reinstated(edge, max(lifts, default=-1), round)
            or self._starting(observer, round)
        ):
            self._fail("an isolation stays", edge, round, "it dropped its isolation of {} unbidden")

    def _reloaded(self, start: Start, edge: int) -> None:
        subject = int(self.graph.subject[edge])
        before, after = self._held(edge, start.reset - 1), self._held(edge, start.round)
        if before and not after and not self._maybe_lifted(edge, start.reset - 1, start.round):
            words = "it restarted on its disk without its isolation of {}"
            self._fail("a restart reloads isolations", edge, start.round, words, start.doubtful)
        lifted = [end for _, end in self._spells[edge] if end < start.reset]
        clean = self.timeline.honest[self.timeline.during(max(lifted, default=0), start.round)]
        was_lifted = lifted and self._reinstated(edge, -1, lifted[-1]) and clean[:, subject].all()
        restarted = any(
            o.node == start.node and o.reset in lifted[-1:] for o in self._commits.starts
        )
        if after and not before and was_lifted and not restarted:
            words = "it restarted with an isolation of {} that it had lifted"
            self._fail("a reinstatement stays", edge, start.round, words, start.doubtful)

    def _handed_back(self, start: Start, edge: int) -> None:
        timeline, graph = self.timeline, self.graph
        for link in graph.listening(start.node):
            witness = int(graph.subject[link])
            fit = timeline.honest & (timeline.disk == 0)
            joined = timeline.connects[:, link] & fit[:, witness] & fit[:, start.node]
            since = timeline.first_spell(joined, start.round, HANDED_BACK)
            if link == edge or since is None:
                continue
            deadline = since + HANDED_BACK
            restarts = self.setting.faults.restarts
            lost = [r.round for r in restarts if r.node == witness and not r.intact]
            remembers = max((round for round in lost if round <= deadline), default=0)
            for begun, ended in self._spells[edge]:
                told = timeline.first_spell(joined, max(begun, remembers), TOLD)
                if (
                    told is not None
                    and told + TOLD < min(ended, start.reset)
                    and timeline.honest[timeline.during(told, deadline), witness].all()
                    and not self._maybe_lifted(edge, begun, deadline)
                    and not any(a <= deadline and b > start.reset for a, b in self._spells[edge])
                ):
                    words = f"{self.names[witness]} had heard of its isolation of {{}}"
                    words = words.replace("{}", "\0").replace("{", "{{").replace("}", "}}")
                    words = words.replace("\0", "{}") + ", but it did not get that back"
                    self._fail("isolations come back", edge, deadline, words, start.doubtful)
                    return

    def _stored(self, node: int, problems: list[str]) -> None:
        """What a node holds at the end must be in its store."""
        case, name = self.setting.case, self.names[node]
        memory, last = self._commits.memories[node], case.rounds - 1
        isolated = [edge for edge in self.graph.listening(node) if self._held(edge, last)]
        lost = any(
            restart.node == node and not restart.intact and restart.round > memory.round
            for restart in self.setting.faults.restarts
        )
        if lost or (math.isnan(memory.committed) and not isolated):
            return
        path = case.folder / "state" / name / "store"
        with reading(path, case.folder, problems):
            stored = stores.read(path)
            faults = []
            current = memory.round == last or not self.timeline.running[-1, node]
            if current and not memory.allows(stored.setpoint):
                faults.append(f"setpoint {stored.setpoint:.6f}, not {memory.committed:.6f}")
            if len(stored.notices) < len(isolated):
                faults.append("too few isolations")
            if faults and stored.damaged:
                raise ValueError("a page fails its checksum or is gone")
            for fault in faults:
                self.ledger.fail("the store holds it", last, name, f"its store has {fault}")

    def _fail(self, clause: str, edge: int, round: int, words: str, doubtful: bool = False) -> None:
        observer, subject = self.graph.ends(edge)
        kind = standing(False, doubtful or not self._intact)
        self.ledger.fail(clause, round, observer, words.format(subject), kind)

    def _held(self, edge: int, round: int) -> bool:
        return any(begun <= round < ended for begun, ended in self._spells[edge])

    def _honest(self, node: int, round: int) -> bool:
        return bool(self.timeline.honest[self.timeline.at(round), node])

    def _starting(self, node: int, round: int) -> bool:
        recent = self.timeline.during(round - PHYSICS, round)
        return not self.timeline.running[recent, node].all()

    def _reinstated(self, edge: int, after: int, last: int) -> bool:
        rounds = self.setting.faults.reinstated[self.graph.subject[edge]]
        return any(after < round <= last for round in rounds)

    def _maybe_lifted(self, edge: int, held: int, last: int) -> bool:
        """Whether an order may have lifted, by ``last``, the isolation held in round ``held``."""
        begun = max(a for a, _ in self._spells[edge] if a <= held)
        subject = int(self.graph.subject[edge])
        cleaned = self._reinstated(edge, -1, held) and self._honest(subject, held)
        return cleaned or self._reinstated(edge, begun - PHYSICS, last)
