"""Run a replay, and make its folder.

The virtual engine fills a hidden folder. That becomes the replay's only once it has the live run's
faults too, since without them it would be judged wrongly.
"""

import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from gridsieve import plugins
from gridsieve.engine import virtual
from gridsieve.engine.progress import Progress
from gridsieve.engine.replay import trace
from gridsieve.engine.replay.comparison import first_difference
from gridsieve.engine.replay.original import Original
from gridsieve.engine.replay.playback import Playbacks
from gridsieve.engine.replay.survey import KEPT_ROUNDS, Survey
from gridsieve.gathering.gather import gather
from gridsieve.judge import hosts, outside
from gridsieve.judge.tables import records
from gridsieve.judge.verdict import OutsideFault
from gridsieve.records import tape
from gridsieve.records.faults import THINNED, Fault
from gridsieve.records.info import Difference, Replay, RunInfo
from gridsieve.records.segment import PLANT
from gridsieve.runfolder import key_seed, manifest, names, tables, tapes
from gridsieve.runfolder.damage import Damage, raise_or_collect
from gridsieve.scenario import event_numbers
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders
from gridsieve.system import workers as pools
from gridsieve.system.version import build

_HIDDEN = ".replaying"


def replay(
    original: Original,
    surveys: list[Survey],
    scenario: Scenario,
    out: Path,
    *,
    replaced: list[str],
    traced: str | None = None,
    debugged: str | None = None,
    workers: int | None = None,
    progress: Progress | None = None,
) -> None:
    """Fill ``out``, which holds the ``scenario``. That has an island for each of the ``surveys``.

    ``replaced`` names the code that the user has given in place of the live run's.
    """
    hidden, worlds = out / _HIDDEN, Playbacks(original, surveys, traced, debugged)
    with folders.running(out):
        hidden.mkdir()
        try:
            for path in manifest.scenario_files(out):
                shutil.copy(path, hidden)
            options: dict[str, Any] = {"workers": workers, "sync": False}
            virtual.run(
                scenario, hidden, progress=progress, gathers=False, worlds=worlds, **options
            )
            own = gather(hidden, scenario=scenario, **options)
            info = _as_live(original, scenario, own, replaced)
            info.replay = _compare(original, surveys, scenario, hidden, own, workers)
            info.replay.changed = [*replaced, *_other_changes(original, surveys, scenario)]
            _add_measured(original, surveys, scenario, hidden, info)
            info.save(hidden, sync=False)
            for path in hidden.iterdir():
                if names.matches(path.name, (*names.RECORDS, trace.FILE_NAME)):
                    path.replace(out / path.name)
        finally:
            shutil.rmtree(hidden)
        outside.keep([*_told(original, scenario)], out)
        manifest.write(out)


def _told(original: Original, scenario: Scenario) -> Iterator[OutsideFault]:
    """The live run's outside faults, less the nodes that are not replayed."""
    nodes = {node for island in scenario.islands for node in island.nodes}
    for fault in outside.stored(original.folder):
        if (here := [node for node in fault.nodes if node in nodes]) or fault.hosts:
            yield replace(fault, nodes=here)


def _other_changes(original: Original, surveys: list[Survey], scenario: Scenario) -> Iterator[str]:
    then, code = original.info.mark.files if original.info.mark else {}, scenario.programs
    commands = {Path(word).name for program in code for word in program.command}
    for name, digest in plugins.digests(scenario)[1].items():
        if then.get(name, digest) not in digest and name not in commands:
            yield name
    if original.info.mark and original.info.mark.version != build():
        yield f"gridsieve {build()}"
    if not original.key_seed:
        yield "other keys"
    if any(one.dropped or one.deferred for one in surveys):
        yield "a shrunk tape"


def _as_live(original: Original, scenario: Scenario, own: RunInfo, replaced: list[str]) -> RunInfo:
    """What the live run's machines did to these islands, with how far the replay got."""
    live, islands = original.info, {island.name for island in scenario.islands}

    def is_here(node: str) -> bool:
        return node.partition("/")[0] in islands

    info = replace(
        live,
        run=own.run,
        mark=own.mark,
        rounds_run=own.rounds_run,
        island_rounds=own.island_rounds,
        cpu_seconds=own.cpu_seconds,
        interrupted=own.interrupted,
        asked_to_stop=live.asked_to_stop and own.rounds_run == live.rounds_run,
        failures=own.failures,
        failed_round=own.failed_round,
        complete=True,
        segments=[],
        absent=[],
        stores={},
        thinned={},
        unbegun=[one for one in live.unbegun if one[2] in islands],
        hosts=[
            replace(
                one, nodes=[*filter(is_here, one.nodes)], islands=[*filter(is_here, one.islands)]
            )
            for one in live.hosts
        ],
        overruns={node: count for node, count in live.overruns.items() if is_here(node)},
        late_samples={node: round for node, round in live.late_samples.items() if is_here(node)},
        slow_code=[one for one in live.slow_code if is_here(one.node)],
        full_sockets=[one for one in live.full_sockets if is_here(one.node)],
        slow_starts=[one for one in live.slow_starts if is_here(one.node)],
        hangs=[one for one in live.hangs if is_here(one.node)],
        voided=[one for one in live.voided if one.island in islands],
    )
    if live.unlisted_round is not None:  # its events are not what the scenario says, nor are ours
        for failure in live.failures:
            info.fail(live.unlisted_round, failure)
    elif live.failures and not own.failures and not replaced:  # the same code failed only live
        info.failures, info.failed_round = live.failures, live.failed_round
    return info


def _compare(
    original: Original,
    surveys: list[Survey],
    scenario: Scenario,
    folder: Path,
    own: RunInfo,
    workers: int | None,
) -> Replay:
    def compare(place: int) -> Difference | None:
        survey, name = surveys[place], scenario.islands[place].name
        end = own.island_rounds.get(name, own.rounds_run)
        found = first_difference(original, survey, folder, scenario, place, end)
        failed_alike = end < survey.end and original.info.failures
        if found is None and end < original.rounds(survey.number) and not failed_alike:
            failed = (one.partition(":")[0] for one in own.failures if one.startswith(f"{name}/"))
            node = next(failed, scenario.islands[place].nodes[0])
            return Difference(end, node, "rounds", None, "a row", "no row")
        return found

    found = [one for one in pools.each(compare, range(len(surveys)), workers) if one]
    first = min(found, key=lambda one: one.round, default=None)
    islands = zip(scenario.islands, surveys, strict=True)
    lost = [(island.name, *span) for island, survey in islands for span in survey.lost]
    return Replay(original.info.run, first is None, first, lost)


def _add_measured(
    original: Original, surveys: list[Survey], scenario: Scenario, folder: Path, info: RunInfo
) -> None:
    """When the events really hit, and the faults that nobody planned."""
    ends = {one.name: info.island_rounds.get(one.name, info.rounds_run) for one in scenario.islands}
    pairs = zip(ends.items(), surveys, strict=True)
    whole = {name for (name, end), survey in pairs if end == original.rounds(survey.number)}
    numbers: dict[int, int] = {}
    for survey, now in zip(surveys, event_numbers(scenario), strict=True):
        numbers |= zip(survey.kept_events, now, strict=True)

    def read(table: str, *columns: str) -> Iterator[tuple[Any, ...]]:
        """The spans that begin in the replay's rounds. A late signal may come after the last."""
        damage: list[Damage] = []
        path, events = original.folder / f"{table}.parquet", original.scenario.events
        for round, until, node, *rest in records(
            path, ["round", "until", "node", *columns], damage, events
        ):
            island = node.partition("/")[0]
            if round < (end := ends.get(island, 0)) or island in whole:
                yield round, None if until is None or until > end else until, node, *rest
        raise_or_collect(original.folder, damage)

    happened = (row for row in read("events", "event") if row[-1] in numbers)
    hits = [tables.Hit(numbers[at], node, *span) for *span, node, at in happened]
    faults = [Fault(*row) for row in read("faults", "peer", "kind", "detail")]
    told = records(folder / "lies.parquet", ["event", "node", "to", "round"], [])
    lies = {(event, liar, to): {"sent": round} for event, liar, to, round in told}
    tables.write_measured(folder, scenario, lies, hits, [f for f in faults if f.kind != THINNED])


def keep_tape(original: Original, survey: Survey, out: Path) -> None:
    """Give the replay of one island the tape that it followed, so that it can be replayed too."""
    recorded, file = original.tape(survey.number), tapes.TapeWriter(tapes.path(out, 0))
    head, numbers = recorded.head, {then: now for now, then in enumerate(survey.kept_events)}
    for place in (PLANT, *range(original.scenario.islands[survey.number].size)):
        for start, item in survey.items(recorded, place):
            if getattr(item, "round", 0) >= survey.end + KEPT_ROUNDS:
                break
            if isinstance(item, tape.Order):
                item = replace(item, number=numbers.get(item.number, item.number))
            file.add(place, head.starts.index(start), tape.encode(item))
    events = {
        numbers.get(at, at): one for at, one in head.events.items() if at not in survey.dropped
    }
    file.close(replace(head, events=events))
    key_seed.keep(hosts.read(out).run, original.key_seed)
    manifest.write(out)
