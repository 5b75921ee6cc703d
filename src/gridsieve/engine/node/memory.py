"""What a node's attacks and its cut-out remember. It outlasts a resume or a takeover.

Only the controller restarts then. A ``crash`` ends these too, as they run in its node.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING, Final

from gridsieve.system import fields
from gridsieve.system.fields import Fields

if TYPE_CHECKING:
    from gridsieve.attacks import Malware
    from gridsieve.engine.node.cut_out import CutOut

_CUT_OUT: Final = "cut-out"  # an attack goes by the number of its event


def _ignore(round: int, what: object) -> None:
    pass


class Memory:
    """``changed`` hears of a round's new values, and of empty ones for those that are gone.

    ``forgot`` hears of each attack that has to start afresh.
    """

    def __init__(
        self,
        recalled: Fields,
        changed: Callable[[int, Fields], object] = _ignore,
        forgot: Callable[[int, str], object] = _ignore,
    ) -> None:
        self.fields = recalled  # of all parts: each path begins with the name of one
        self._changed, self._forgot = changed, forgot

    def recall(self, round: int, malware: Malware | None, cut_out: CutOut | None) -> None:
        parts: dict[str, Fields] = {}
        for path, value in self.fields.items():
            name, _, rest = path.partition(":")
            parts.setdefault(name, {})[rest] = value
        for name, saved in parts.items():
            if name == _CUT_OUT and cut_out is not None:
                fields.write(cut_out, saved)
            elif malware is not None and (words := malware.recall(int(name), saved)):
                self._forgot(round, words)

    def note(self, round: int, malware: Malware | None, cut_out: CutOut | None) -> None:
        parts = {} if malware is None else malware.memories()
        if cut_out is not None:
            parts[_CUT_OUT], cut_out.has_changed = fields.read(cut_out), False
        old = self.fields
        new = {f"{name}:{path}": one for name, own in parts.items() for path, one in own.items()}
        changes = {path: value for path, value in new.items() if old.get(path) != value}
        changes.update({path: b"" for path in old if path not in new})
        self.fields = new
        if changes:
            self._changed(round, changes)
