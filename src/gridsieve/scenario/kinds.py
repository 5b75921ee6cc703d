"""The kinds of event and their effects. What several kinds share is asked of this table."""

from collections.abc import Mapping
from typing import Final, Literal, NamedTuple

from gridsieve.scenario.attacks import SHAPE_KEYS, VALUES

Target = Literal["process", "malware", "plant", "network", "disk", "operator"]

# Each fault, with the keys that it adds.
SENSOR_FAULTS: Final = {
    "stuck": (),
    "bias": ("size",),
    "drift": ("size",),
    "noise": ("size",),
    "dead": (),
}
_SENSOR_ERRORS: Final = {**SENSOR_FAULTS, "false_data": ("size", *SHAPE_KEYS)}
DISK_FAULTS: Final = {"slow": ("delay_ms",), "full": ()}


class Kind(NamedTuple):
    target: Target  # the part of an engine that applies it
    keys: tuple[str, ...]  # beside ``at``, ``do`` and whom it names
    names: tuple[str, ...] = ("nodes", "island")  # the keys that can say whom it hits
    any_bus: bool = False  # it may name a bus that has no converter
    compromises: bool = False  # its nodes are not healthy while it lasts
    attacks: bool = False  # it is an attacker's doing
    ends_quiet: bool = True
    faults: Mapping[str, tuple[str, ...]] = {}  # the choices for its key ``fault``

    @property
    def lasts(self) -> bool:
        """Whether it is a span of rounds, and not a change made once."""
        return "until" in self.keys

    @property
    def stops(self) -> bool:
        """Whether its controllers do not run while it lasts."""
        return self.target == "process"

    @property
    def disrupts(self) -> bool:
        """Whether it can keep controllers from hearing each other."""
        return self.stops or self.target == "network"

    @property
    def changes_honesty(self) -> bool:
        """A node is honest unless the latest such event of it `compromises`, ended or not."""
        return self.target in ("malware", "operator")

    @property
    def moves_grid(self) -> bool:
        """Whether it changes a load, a converter's limits or a line."""
        return self.target == "plant" and not self.compromises

    @property
    def bears_on_trust(self) -> bool:
        """Whether it changes who is healthy, or who can reach whom."""
        return self.compromises or self.disrupts or self.changes_honesty


KINDS: Final = {
    "hijack": Kind(
        "malware", ("until", "attack", "every", "options"), compromises=True, attacks=True
    ),
    "sensor": Kind("plant", ("until", "sensor", "fault"), compromises=True, faults=_SENSOR_ERRORS),
    "load": Kind("plant", ("scale",), any_bus=True, ends_quiet=False),
    "limit": Kind("plant", ("until", "min_kw", "max_kw"), ends_quiet=False),
    "trip": Kind("plant", ("until",)),
    "line": Kind("plant", ("until",), names=("lines",), any_bus=True),
    "restore": Kind("plant", (), names=("nodes", "lines")),
    "crash": Kind("process", ("until", "disk")),
    "pause": Kind("process", ("until",)),
    "cut": Kind("network", ("until", "one_way")),
    "link": Kind("network", ("until", "loss", "delay_ms"), names=("nodes", "island", "links")),
    "intercept": Kind(
        "network", ("until", *VALUES, *SHAPE_KEYS), names=("links", "nodes", "island"), attacks=True
    ),
    "disk": Kind("disk", ("until", "fault"), faults=DISK_FAULTS),
    "reinstate": Kind("operator", (), names=("nodes",)),
}
RESTORABLE: Final = ("trip", "limit", "line", "cut")  # a `restore` ends these, if nothing else does
