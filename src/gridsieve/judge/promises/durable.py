"""Promise 5: what a node acts on is on its disk, and outlives restarts and lost disks."""

import math
from collections.abc import Iterator

from gridsieve.judge import stores
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.promises.check import Check
from gridsieve.judge.promises.commits import Commits
from gridsieve.judge.promises.isolations import Isolations
from gridsieve.judge.setting import Setting
from gridsieve.judge.tables import reading

_Faults = Iterator[tuple[str, bool]]  # in words, and whether an isolation is lost


class Durable(Check):
    promise = "durable"

    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self._commits = Commits(setting, self.ledger)
        self._isolations = Isolations(setting, self.ledger)
        self._last = setting.case.rounds - 1

    def see(self, chunk: Chunk) -> None:
        self._commits.see(chunk)
        self._isolations.see(chunk)

    def close(self, problems: list[str]) -> None:
        self._isolations.close(self._commits.starts)
        folder = self.setting.case.folder
        for node, name in enumerate(self.names):
            path = folder / "state" / name / "store"
            if not self._has_store(node):
                continue
            with reading(path, folder, problems):
                stored = stores.read(path)
                faults = [*self._setpoint(node, stored), *self._notices(node, stored, problems)]
                if faults and stored.damaged:
                    raise ValueError("a page fails its checksum, or is gone")
                for fault, grave in faults:
                    words = f"its store {fault}"
                    self.ledger.fail("the store holds it", self._last, name, words, grave=grave)

    def _has_store(self, node: int) -> bool:
        """Whether a node is honest, has written to its disk, and has not lost that since."""
        memory = self._commits.memories[node]
        if self.names[node] in self.setting.case.lost and not self.timeline.running[-1, node]:
            return False
        return (
            self.timeline.is_honest(node, self._last)
            and not math.isnan(memory.committed)
            and not any(
                restart.node == node and not restart.intact and restart.round > memory.round
                for restart in self.setting.faults.restarts
            )
        )

    def _setpoint(self, node: int, stored: stores.Stored) -> _Faults:
        memory = self._commits.memories[node]
        if memory.final and not memory.allows(stored.setpoint):
            yield f"has the setpoint {stored.setpoint:.6f}, not {memory.committed:.6f}", False

    def _notices(self, node: int, stored: stores.Stored, problems: list[str]) -> _Faults:
        isolations, last, edges = self._isolations, self._last, self.graph.listening(node)
        kept = [edge for edge in edges if isolations.must_hold(edge, last, last)]
        lifted = [edge for edge in edges if isolations.lifted(edge, last)]
        if not kept and not lifted:
            return
        key = self.setting.case.keys.get(self.names[node])
        if key is None:
            problems.append(f"keys.json has no key for {self.names[node]}")
            return
        evidenced = stored.isolations(node, key)
        for edge in kept:
            if int(self.graph.subject[edge]) not in evidenced:
                yield f"lacks its isolation of {self.graph.ends(edge)[1]}", True
            elif not evidenced[int(self.graph.subject[edge])]:
                yield f"has no evidence for its isolation of {self.graph.ends(edge)[1]}", True
        restarts = self.setting.faults.restarts
        if all(restart.intact for restart in restarts if restart.node == node):
            for edge in lifted:
                if int(self.graph.subject[edge]) in evidenced:
                    yield f"lacks the reinstatement of {self.graph.ends(edge)[1]}", False
