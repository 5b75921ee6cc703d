"""The one place where malware meets a node."""

from typing import NamedTuple, Protocol

from gridsieve.control.output import Output
from gridsieve.control.sample import Sample


class Tampered(NamedTuple):
    datagrams: list[tuple[int, bytes, int]]  # slot, bytes, and the event whose lie it carries
    setpoint: float  # for the converter: the controller's own, unless the malware drives it


class Hook(Protocol):
    """Malware reads what the controller read and gave. It never writes into the controller."""

    def intercept(
        self, round: int, sample: Sample | None, inbox: list[bytes], output: Output
    ) -> Tampered: ...
