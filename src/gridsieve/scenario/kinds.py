"""The kinds of event and their effects. Code asks this table, and does not test ``event.do``."""

from typing import Final, Literal, NamedTuple, Protocol

from gridsieve.scenario.model import Event

Target = Literal["process", "malware", "plant", "network", "disk", "operator"]


class Kind(NamedTuple):
    target: Target  # the part of an engine that applies it
    keys: tuple[str, ...]  # beside ``at``, ``do`` and whom it names
    compromises: bool = False  # its nodes are not healthy while it lasts
    ends_quiet: bool = True


KINDS: Final = {
    "hijack": Kind("malware", ("until", "attack", "every", "options"), compromises=True),
    "sensor": Kind("plant", ("until", "sensor", "fault"), compromises=True),
    "load": Kind("plant", ("scale",), ends_quiet=False),
    "crash": Kind("process", ("until", "disk")),
    "pause": Kind("process", ("until",)),
    "cut": Kind("network", ("until", "one_way")),
    "link": Kind("network", ("until", "links", "loss", "delay_ms")),
    "disk": Kind("disk", ("until", "fault")),
    "reinstate": Kind("operator", ()),
}


class Applier(Protocol):
    """A target of events. A file's events and injected ones reach it in the same way."""

    def apply(self, number: int, event: Event) -> None:
        """Schedule the event with this index. Its ``at`` has not passed yet."""
