"""What the launcher hands to a host's fork servers."""

from typing import NamedTuple

from gridsieve.engine.live.processes.keytables import KeyTables
from gridsieve.engine.live.processes.worker import Shared
from gridsieve.plugins import Copy
from gridsieve.scenario.model import Event, Program, Scenario


class Child(NamedTuple):
    name: str
    socket: int
    config: tuple[int, int]  # size and offset in the file of configs
    phase: float
    hold: int  # the number of the plant process whose time it goes by
    program: Program | None
    customized: bool  # a user's policy or program steers it
    has_fmu: bool = False
    is_cramped: bool = False  # there is no room for its next process beside this one


class Holds(NamedTuple):
    """A controller's crashes and pauses."""

    island: int
    place: int
    events: list[Event]


class Plan(NamedTuple):
    scenarios: list[Scenario]  # one for each policy, without islands or events
    import_path: list[str]
    children: list[Child]  # by worker number
    holds: list[Holds]  # of the first so many, which are the controllers
    seed: int
    servers: int
    shared: Shared
    end_gate: int
    configs: int
    key_tables: KeyTables
    wait_s: float = 0.0  # for an FMU to terminate
    copy: Copy | None = None  # of the user's files
    waits: bool = True  # else time is strict
    reloads: bool = False  # it is, and controllers load a policy's file for themselves

    def descriptors(self) -> list[int]:
        own = [self.end_gate, self.configs, self.key_tables.descriptor]
        return [*own, *self.shared.descriptors(), *(child.socket for child in self.children)]
