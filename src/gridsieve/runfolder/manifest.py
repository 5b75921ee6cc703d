"""``run.json`` and ``keys.json``: how a run went, and whose signatures are whose."""

from __future__ import annotations

import os
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

if TYPE_CHECKING:
    from gridsieve.engine.node.kit import Kit

FORMAT = 1


class Pace(msgspec.Struct):
    round: int
    seconds: float  # from when round 0 was due until this one was
    slowdown: float  # until the next change


class Manifest(msgspec.Struct, kw_only=True):
    """As first written, it describes a run that died without a word."""

    format: int = FORMAT
    engine: str
    slowdown: float = 1.0  # over the whole run
    paces: list[Pace] = []  # empty if it never changed
    started_unix: float | None = None  # when round 0 of a live run was due
    rounds_run: int = 0
    cpu_seconds: float = 0.0
    interrupted: bool = True
    failures: list[str] = []
    hosts: list[dict[str, Any]] = []

    def save(self, out: Path) -> None:
        _replace(out / "run.json", self)


class PublicKeys(msgspec.Struct):
    nodes: dict[str, str] = {}
    operators: dict[str, str] = {}

    @classmethod
    def of(cls, kits: list[Kit]) -> PublicKeys:
        """The public keys of the nodes with these kits, and of their islands' operators."""
        return cls(
            nodes={kit.name: kit.keys.public[kit.place].hex() for kit in kits},
            operators={kit.scenario.islands[0].name: kit.keys.operator.hex() for kit in kits},
        )

    def save(self, out: Path) -> None:
        _replace(out / "keys.json", self)


def _replace(path: Path, content: msgspec.Struct) -> None:
    draft = path.with_suffix(".part")
    draft.write_bytes(msgspec.json.format(msgspec.json.encode(content)) + b"\n")
    os.replace(draft, path)
