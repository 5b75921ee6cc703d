"""Promise 5: what a node acts on is on its disk, and outlives restarts and lost disks.

A store and the log need not be of one age. After a kill a store is the newer, and a copy of a lost
host's store may be of any round. So the two are compared as of the last round that both cover.
"""

import math
from collections.abc import Iterator

from gridsieve.judge import hosts, stores
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.promises.check import Check
from gridsieve.judge.promises.commits import CommitCheck
from gridsieve.judge.promises.isolations import Isolations
from gridsieve.judge.setting import Setting
from gridsieve.judge.tables import reading
from gridsieve.runfolder.damage import Damage

_Faults = Iterator[tuple[str, bool]]  # in words, and whether an isolation is lost


class Durable(Check):
    promise = "durable"
    derived = ("_copied", "_stored_by", "_ran_until", "_unlogged")

    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self._commits = CommitCheck(setting, self.scorecard)
        self._isolations = Isolations(setting, self.scorecard)

    def learn(self) -> None:
        setting = self.setting
        self._commits.learn()
        self._isolations.learn()
        self._last = setting.case.rounds - 1
        self._copied = hosts.copied_nodes(setting.case.run)
        self._stored_by = hosts.stored_by(setting.case.run)
        self._ran_until = hosts.ran_until(setting.case.run)
        self._unlogged = hosts.unlogged(setting.case.run)

    def see(self, chunk: Chunk) -> None:
        self._commits.see(chunk)
        self._isolations.see(chunk)

    def book(self) -> None:
        self._isolations.close(self._commits.starts)

    def compare_stores(self, damage: list[Damage]) -> None:
        case = self.setting.case
        for node, name in enumerate(self.names):
            if not self._has_store(node):
                continue
            with reading(stores.path(case.folder, name), case.folder, damage):
                if (image := case.store(name)) is None:
                    if self.timeline.away[-1, node] or case.run.interrupted:
                        continue
                    raise FileNotFoundError
                stored = stores.parse(image)
                if self._was_wiped_since(node, stored):
                    continue
                if stored.round < 0 and (name in self._copied or case.unrecorded.digests):
                    raise ValueError("it has no sound page, though its controller had committed")
                faults = [*self._setpoint(node, stored), *self._records(node, stored, damage)]
                if faults and stored.damaged:
                    raise ValueError("a page fails its checksum, or is gone")
                for fault, definite in faults:
                    words = f"its store {fault}"
                    self.scorecard.fail(
                        "the store holds it", self._last, name, words, definite=definite
                    )

    def _has_store(self, node: int) -> bool:
        """Whether a node is honest, has written to its disk, and has not lost that since."""
        memory = self._commits.memories[node]
        return (
            self.timeline.is_honest(node, self._last)
            and not math.isnan(memory.committed)
            and not any(
                restart.node == node and not restart.intact and restart.round > memory.round
                for restart in self.setting.faults.restarts
            )
        )

    def _was_wiped_since(self, node: int, stored: stores.Stored) -> bool:
        logged, events = self._commits.memories[node].round, self.setting.case.settings.events
        taken = max(stored.round, self._ran_until[self.names[node]])
        wipe = stores.wiped_between(events, self.names[node], logged, taken)
        unlogged = self._unlogged[self.names[node]]
        unknown = any(logged < span.stop and span.start <= taken for span in unlogged)
        return taken > logged and (wipe is not None or unknown)

    def _as_of(self, node: int, stored: stores.Stored) -> int:
        """A write that a disk has lost takes the store's own date back too."""
        logged = min(self._stored_by[self.names[node]], self._commits.memories[node].round)
        return max(stored.round, logged)

    def _setpoint(self, node: int, stored: stores.Stored) -> _Faults:
        memory = self._commits.memories[node]
        coeval = stored.round <= self._last
        if self.names[node] in self._copied:
            coeval = memory.confirmed <= self._as_of(node, stored) <= memory.round
        if coeval and not memory.allows(stored.setpoint, stored.round):
            yield f"has the setpoint {stored.setpoint:.6f}, not {memory.committed:.6f}", False

    def _records(self, node: int, stored: stores.Stored, damage: list[Damage]) -> _Faults:
        isolations, last, edges = self._isolations, self._last, self.graph.listening(node)
        round = last
        if self.names[node] in self._copied:
            round = min(self._commits.memories[node].round, self._as_of(node, stored))
        kept = [edge for edge in edges if isolations.must_hold(edge, round, last)]
        lifted = [edge for edge in edges if isolations.lifted(edge, round)]
        if not kept and not lifted:
            return
        key = self.setting.case.keys.get(self.names[node])
        if key is None:
            damage.append(Damage.of("keys.json", f"has no key for {self.names[node]}"))
            return
        in_force = stored.isolations(node, key, round)
        for edge in kept:
            has_evidence = in_force.get(int(self.graph.subject[edge]))
            if not has_evidence:
                lacks = "lacks" if has_evidence is None else "has no evidence for"
                yield f"{lacks} its isolation of {self.graph.ends(edge)[1]}", True
        restarts = self.setting.faults.restarts
        if all(restart.intact for restart in restarts if restart.node == node):
            for edge in lifted:
                if int(self.graph.subject[edge]) in in_force:
                    yield f"lacks the reinstatement of {self.graph.ends(edge)[1]}", False
