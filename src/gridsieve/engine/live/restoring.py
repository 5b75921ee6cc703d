"""Puts islands back as their last epoch left them, from the segments since its last checkpoint."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from gridsieve.engine.node.drive import paths_of
from gridsieve.ledger.member import Duty
from gridsieve.ledger.state import Span
from gridsieve.ledger.store import Damaged
from gridsieve.records import log, raw, store
from gridsieve.records.observations import DiskFound, Observation, StoreFound
from gridsieve.records.payload import Payload
from gridsieve.records.saved import IslandState
from gridsieve.runfolder.manifest import with_folders
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders

Payloads = Callable[[str, range], Iterable[bytes]]  # of a writer's segments


class Restored(NamedTuple):
    first: int  # the round in which the islands go on
    states: dict[int, IslandState]
    found: list[Observation]  # what the stores hold


class Unrestorable(Exception):
    """The store has lost a segment that these islands need."""

    def __init__(self, islands: set[int], cause: Damaged) -> None:
        super().__init__(str(cause))
        self.islands = islands


def restore(
    folder: Path, scenario: Scenario, duties: Mapping[int, Duty], payloads: Payloads
) -> Restored:
    """They go on from their last confirmed round, with the stores of that round in ``folder``."""
    bases = {number: duty.base for number, duty in duties.items() if duty.base}
    states = {number: IslandState(number) for number in duties}
    _read(states, bases, payloads)
    first = max((base.rounds.stop for base in bases.values()), default=0)
    put_back(folder, scenario, states.values())
    if not first:
        return Restored(first, states, [])
    return Restored(first, states, [*found(scenario, states.values(), first)])


def put_back(folder: Path, scenario: Scenario, states: Iterable[IslandState]) -> None:
    """Whatever else this disk has of these islands is void, and is gone once this returns."""
    changed = []
    for state in states:
        images, early = state.images(), state.early_images()
        for place, node in enumerate(scenario.islands[state.number].nodes):
            image = images.get(place, b"")
            synced = store.last_write(image)[1].to_bytes(8, "little") if image else b""
            paths = paths_of(folder, node, raw.island_folder(folder, state.number) / str(place))
            for path, content in zip(paths, (image, synced, early.get(place, b"")), strict=True):
                if content or path.exists():
                    folders.make(path.parent, sync=False)
                    folders.replace(path, content, sync=False)
                    changed.append(path.relative_to(folder).as_posix())
    if changed:
        folders.sync_all(folder, with_folders(changed))


def found(scenario: Scenario, states: Iterable[IslandState], first: int) -> Iterator[Observation]:
    """What the stores hold as an epoch after the first begins."""
    yield DiskFound(first, "keep")
    for state in states:
        nodes = scenario.islands[state.number].nodes
        for place, image in sorted(state.images().items()):
            held = store.parse(image)
            yield StoreFound(first, nodes[place], held.setpoint, len(held.notices), held.damaged)


def _read(states: dict[int, IslandState], bases: dict[int, Span], payloads: Payloads) -> None:
    together: dict[tuple[str, range], set[int]] = defaultdict(set)
    for number, base in bases.items():
        together[base.writer, range(base.reached.checkpoint, base.end)].add(number)
    for (writer, numbers), islands in together.items():
        try:
            frames = [
                one for data in payloads(writer, numbers) for one in Payload.decode(data).frames
            ]
        except Damaged as error:
            raise Unrestorable(islands, error) from None
        unchecked = set(islands)  # until a checkpoint of each is found
        for segment in (log.decode(frame, islands) for frame in frames):
            for saved in segment.saved:
                if saved.island in islands:
                    states[saved.island].add(saved)
                if saved.is_whole:
                    unchecked.discard(saved.island)
        if unchecked:
            raise Unrestorable(unchecked, Damaged(f"the log of {writer} has lost its checkpoint"))
