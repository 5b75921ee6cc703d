"""The commands that give a verdict on one run: ``run``, ``gather`` and ``verify``."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, cast

import click
import msgspec

from gridsieve import api
from gridsieve.cli import feeds, hosts, junit, shell, terminal, verdict
from gridsieve.cli.advice import can_go_on, with_advice
from gridsieve.cli.progress import RunBar
from gridsieve.cli.shell import INCONCLUSIVE, Answer
from gridsieve.cli.timeout import deadline, timeout_option
from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import InputError, SimulatorError
from gridsieve.records.info import saved_info
from gridsieve.runfolder import manifest, names
from gridsieve.runner import recording
from gridsieve.system import folders
from gridsieve.tools.grammar import counted

if TYPE_CHECKING:
    from gridsieve.judge.verdict import Verdict
    from gridsieve.tools.watch import Page

report_option = click.option(
    "--report/--no-report", default=True, help="Whether to write DIR/report.html."
)
tables_option = click.option(
    "--tables/--no-tables",
    default=True,
    help="Whether to make a live run's long tables now, if they fit. `gather` adds them later.",
)


class _Early:
    """Prints a verdict that comes before the tables."""

    def __init__(self, folder: Path, make_way: Callable[[], object] = int) -> None:
        self.shown: Verdict | None = None
        self.feeds: feeds.Feeds | None = None
        self._folder, self._make_way = folder, make_way

    def tell(self, given: "Verdict") -> None:
        self._make_way()
        if self.feeds is not None:
            self.feeds.end(given)
        with suppress(OSError):  # it is tried again at the end
            terminal.show(verdict.describe(given, self._folder))
            self.shown = given
            terminal.note("finishing the folder")


@shell.command
@shell.scenario_argument
@click.option("--out", type=shell.PATH, required=True, metavar="DIR", help="A new run folder.")
@click.option(
    "--engine",
    type=click.Choice(recording.ENGINES),
    default="live",
    show_default=True,
    help="live: a process per controller. virtual: a simulated clock, the same bits every time.",
)
@junit.option
@shell.overrides
@click.option(
    "--slowdown",
    type=float,
    metavar="X",
    help="Stretch each live round X times, and wait for no controller.  [default: time waits]",
)
@click.option("--open-ended", is_flag=True, help="Run live until Ctrl-C or `gridsieve stop`.")
@click.option(
    "--resume",
    is_flag=True,
    help="Start the run, go on with it, or print its verdict. SIGTERM then only saves it.",
)
@click.option("--fail-fast", is_flag=True, help="End a live run at the first broken promise.")
@click.option(
    "--disk-budget",
    type=float,
    metavar="GB",
    help="Keep the records within this, by giving up judged rounds in which nothing happened.",
)
@click.option("--watch", is_flag=True, help="Serve a page on which to watch and disturb the run.")
@click.option(
    "--watch-port",
    type=click.IntRange(0, 65535),
    default=0,
    metavar="N",
    help="The page's port.  [default: any]",
)
@shell.workers_option
@report_option
@tables_option
@click.option(
    "--drive-rig",
    is_flag=True,
    help="Allow writing setpoints to the device in the scenario's [rig].",
)
@timeout_option
@feeds.options
@hosts.options
def run(
    source: str,
    out: Path,
    engine: str,
    overrides: dict[str, object],
    slowdown: float | None,
    open_ended: bool,
    disk_budget: float | None,
    resume: bool,
    fail_fast: bool,
    watch: bool,
    watch_port: int,
    workers: int | None,
    report: bool,
    tables: bool,
    drive_rig: bool,
    timeout: float | None,
    feed: Path | None,
    metrics: str | None,
    **host_options: Any,
) -> Answer:
    """Run a scenario file, or a bundled one by name, and judge it."""
    if watch_port and not watch:
        raise InputError("--watch-port is the port of --watch; give that too")
    if open_ended:
        if engine != "live":
            raise InputError("--open-ended is for live runs: a virtual one has no clock")
        overrides["open_ended"] = True
    if disk_budget is not None:
        overrides["disk_budget_gb"] = disk_budget
    scenario = api.load(source, overrides=overrides, notify=terminal.note)
    if engine == "virtual":
        scenario = recording.repeated(scenario, source, terminal.note)
    machines = hosts.parse(host_options)
    with deadline(timeout):  # a pipe waits for its reader
        fed = feeds.open_feeds(feed, metrics, scenario, out, engine, machines)
    page = _serve(out, engine, watch_port, resume, host_options) if watch else None
    is_guest = machines is not None and machines.is_guest
    stop: BaseException | None = None
    bar = RunBar(scenario, engine, fed)
    early = _Early(out, bar.stop)
    early.feeds = fed
    verdicts = Verdicts(workers, fail_fast, early.tell, None if tables else [])

    def time_out() -> bool:
        """Another host's timeout may have ended the run, whose folder is then still to be made."""
        verdicts.has_timed_out = True
        return machines is None or machines.is_alone or verdicts.conclusion is None

    try:
        with deadline(timeout, time_out), bar:
            recording.record(
                scenario,
                out,
                engine=engine,
                slowdown=slowdown,
                hosts=machines,
                wait_s=host_options["wait_s"],
                workers=workers,
                progress=bar,
                source=source,
                drive_rig=drive_rig,
                resume=resume,
                verdicts=verdicts,
            )
    except (KeyboardInterrupt, SimulatorError, OSError) as error:
        is_ours = verdicts.conclusion is not None and (not is_guest or verdicts.stood_in)
        if not (out / names.MANIFEST).exists() or ((out / names.SUMMARY).exists() and not is_ours):
            raise (error if can_go_on(out) else with_advice(error, out)) from None
        stop = error
        terminal.complain(shell.diagnose(error)[0])
    if stop is None and machines is not None and is_guest and not verdicts.stood_in:
        if page is not None and verdicts.conclusion is not None:
            page.end(verdicts.conclusion.verdict)
        if verdicts.is_unsaved and verdicts.conclusion is not None:
            return _unsaved(verdicts.conclusion.verdict, out, host_options, fed)
        words = f"Host {machines.here} has done its part. Host 0 or its stand-in gives the verdict."
        return Answer({"host_index": machines.here, "exit_code": 0}, words)
    answer = judged(out, workers, report, verdicts.on(out), early.shown)
    if fed is not None:
        fed.end(cast("Verdict", answer.data))
    if page is not None:
        page.end(cast("Verdict", answer.data))
    if stop is None or (isinstance(stop, KeyboardInterrupt) and answer.status != INCONCLUSIVE):
        return answer
    return _failed(answer, shell.diagnose(stop)[0])


@shell.command
@shell.folder_argument
@click.argument("parts", metavar="[PART]...", nargs=-1, type=shell.PATH)
@shell.workers_option
@report_option
@tables_option
@click.option(
    "--island",
    "islands",
    multiple=True,
    metavar="NAME",
    help="Add only this island's long tables to a folder that lacks them.",
)
@hosts.gather_options
def gather(
    folder: Path,
    parts: tuple[Path, ...],
    workers: int | None,
    report: bool,
    tables: bool,
    islands: tuple[str, ...],
    **host_options: Any,
) -> Answer:
    """Finish the folder of a run that was cut short, and judge it.

    Each PART is a copy of another host's folder, whose records are added. With one, DIR may be new.
    With --hosts or --store, the records come from the run's machines or from its store.
    """
    from gridsieve.gathering import gather
    from gridsieve.judge import outside
    from gridsieve.runner import fetching

    has_its_own = (folder / outside.FILE_NAME).exists()  # which may have been corrected
    told = [] if has_its_own else [fault for part in parts for fault in outside.stored(part)]
    early = _Early(folder)
    verdicts = Verdicts(
        workers, tell=early.tell, islands=None if tables and not islands else [*islands]
    )
    machines = hosts.parse(host_options)
    fetching.require_islands(folder, parts, islands)
    holding = partial(_holding, folder, parts, waits=machines is not None)
    if machines is None:
        fetching.from_parts(folder, parts, terminal.note, holding)
    else:
        parts += (*fetching.from_afar(folder, machines, verdicts, terminal.note, holding),)
    with ExitStack() as lock:
        lock.enter_context(_holding(folder, parts, waits=machines is not None))
        try:
            if verdicts.islands is not None and not verdicts.sealed:
                _seal(folder, parts, verdicts)
            info = gather.gather(
                folder, parts, islands=verdicts.islands, workers=workers, note=terminal.note
            )
            outside.keep(told, folder)
        except (KeyboardInterrupt, OSError) as error:
            raise with_advice(error, folder) from None
        if not (folder / manifest.FILE_NAME).exists():  # the judge would take us for its run
            lock.close()
        answer = judged(folder, workers, report, verdicts.on(folder), early.shown)
    wanted = islands or (info.absent if tables and not verdicts.sealed else ())
    if unmade := {*wanted}.intersection(info.absent):
        words = f"the long tables of {counted(len(unmade), 'island')} could not be made"
        terminal.complain(words)
        return _failed(answer, words)
    return answer


def _seal(folder: Path, parts: tuple[Path, ...], verdicts: Verdicts) -> None:
    """Give a live run that was cut short its verdict, and no long table."""
    from gridsieve.gathering import absent

    if info := saved_info(folder):
        is_cut_short = info.engine == "live" and not info.rounds_run
    else:  # it has only just been fetched, or else it is damaged and may have the only rows
        is_cut_short = bool(parts) and not any(folder.glob("*.parquet"))
    if is_cut_short and manifest.can_be_gathered(folder):
        try:
            verdicts.conclusion = absent.seal_cut_short(folder, verdicts.workers, parts)
            verdicts.sealed = True
        except SimulatorError as error:
            terminal.note(f"all logs have to be gathered first: {error}")
            verdicts.islands = None


def _failed(answer: Answer, error: str) -> Answer:
    """A verdict from a command that did not do all of its job."""
    status = answer.status or INCONCLUSIVE
    failure = {"error": error, "exit_code": status}
    return Answer(msgspec.to_builtins(answer.data) | failure, answer.words, status)


@contextmanager
def _holding(folder: Path, parts: tuple[Path, ...], waits: bool) -> Iterator[None]:
    """Keep other writers out. Hosts that share the folder gather it in turn, so each ``waits``."""
    from gridsieve.gathering import sources

    if not folder.is_dir():
        sources.find(folder, parts)  # so that a refusal makes no folder
        folders.make(folder)
    waiting = partial(terminal.note, f"waiting for another command in {folder}")
    with folders.running(folder, waiting if waits else None):
        yield


def _serve(out: Path, engine: str, port: int, resume: bool, host_options: dict[str, Any]) -> "Page":
    """The page lasts until the command has printed its result."""
    from gridsieve.tools import watch

    if engine != "live":
        raise InputError("--watch is for live runs: a virtual one has no clock")
    gather = terminal.command_line("gather", out.absolute(), options=hosts.for_gather(host_options))
    recovery = f"To judge what was recorded: {gather}"
    if resume:
        recovery = "To go on with the run, give the same command again."
    if "," in (host_options["names"] or ""):
        stop = terminal.command_line("stop", host_options["data"] or out.absolute())
        recovery = (
            "The other hosts may run on. To rejoin them, run the same command again.\n"
            f"To end them, give this on one of them, with its own folder: {stop}\n{recovery}"
        )
    page = click.get_current_context().with_resource(watch.serving(out, port, recovery))
    terminal.note(f"Watch at {page.address}")
    return page


def judged(
    folder: Path,
    workers: int | None,
    report: bool,
    given: "Verdict | None" = None,
    shown: "Verdict | None" = None,
) -> Answer:
    """A live run has ``given`` its verdict, unless more records came after the one ``shown``."""
    from gridsieve.judge import judge, saved

    try:
        if given is None:
            terminal.note("judging the records" + " again, as other logs have come" * bool(shown))
            given = judge(folder, workers=workers)
        result = api.Run(folder, saved.fullest(given, folder))
        closing = _save(result)
        ending = _absent(folder) or (_report(result, workers) if report else [])
        closing += [*_correct_report(result, workers), *ending]
        answer = _answer(result, *closing)
        return answer._replace(words="\n".join(closing)) if result.verdict == shown else answer
    except (KeyboardInterrupt, OSError) as error:
        raise with_advice(error, folder) from None


def _save(result: api.Run) -> list[str]:
    from gridsieve import judge

    kept = judge.save(result.verdict, result.folder)
    return [f"The earlier verdict is kept as {path}" for path in kept]


def _absent(folder: Path) -> list[str]:
    from gridsieve.gathering import absent

    if not (info := saved_info(folder)) or not info.absent:
        return []
    given = click.get_current_context().params
    everybody = {"names": ",".join(host.name for host in info.hosts)}
    options = hosts.for_gather(given | everybody) if len(info.hosts) > 1 else []
    lines = [
        f"The folder lacks the long tables of {counted(len(info.absent), 'island')}, so it has no "
        f"report. Keep the logs on {', '.join(absent.keepers(info))}.",
        f"To add them: {terminal.command_line('gather', folder, options=options)}",
        "With --island NAME, it adds only that island's.",
    ]
    if given["index"] is not None:
        lines.append("Give it on the other hosts too, with their --host-index and --no-tables.")
    return lines


def _unsaved(
    given: "Verdict", out: Path, host_options: dict[str, Any], fed: feeds.Feeds | None
) -> Answer:
    if fed is not None:
        fed.end(given)
    gather = terminal.command_line("gather", out, options=hosts.for_gather(host_options))
    closing = f"Another command holds the folder. Once that has ended, finish it with: {gather}"
    return Answer(given, verdict.describe(given, out, closing), given.exit_code)


def _report(result: api.Run, workers: int | None) -> list[str]:
    """The verdict is in, so a report that fails must neither hide it nor change the status."""
    try:
        return [f"Report: {result.report(workers=workers)}"]
    except Exception as error:
        terminal.complain(f"no report was written: {shell.diagnose(error)[0]}")
        return []


@shell.command
@shell.folder_argument
@click.option(
    "--outside",
    type=shell.PATH,
    metavar="FILE",
    help="Faults that hit the run from outside the program. DIR adds them to those that it has.",
)
@shell.workers_option
@junit.option
def verify(folder: Path, outside: Path | None, workers: int | None) -> Answer:
    """Judge a run folder again, from its files alone.

    If DIR/report.html gives another verdict, it is written anew.
    """
    from gridsieve import judge

    result = api.Run(folder, judge.judge(folder, outside=outside, workers=workers))
    closing = [_comparison(result)]
    if outside is not None and not result.verdict.islands:
        closing.append("No island could be judged, so these outside faults were not kept.")
    elif outside is not None:
        closing += _save(result)
        closing.append("The folder now holds these outside faults, and this verdict.")
    return _answer(result, *closing, *_correct_report(result, workers, outside is not None))


@shell.command
@shell.folder_argument
@shell.workers_option
@junit.option
def gate(folder: Path, workers: int | None) -> Answer:
    """Hold a run folder against its [expect] alone, so that an expected break passes."""
    from gridsieve import judge
    from gridsieve.judge.verdict import exit_code

    result = api.Run(folder, judge.judge(folder, workers=workers))
    answer = _answer(result, *_correct_report(result, workers))
    if result.verdict.gate:
        return answer._replace(status=exit_code([result.verdict.gate.status]))
    if result.verdict.inconclusive:  # its scenario may be unreadable
        return answer._replace(status=INCONCLUSIVE)
    raise InputError(f"{folder}: its scenario has no [expect]")


def _correct_report(result: api.Run, workers: int | None, anyway: bool = False) -> list[str]:
    """No page may stay that gives another verdict."""
    if not (result.folder / names.REPORT).is_file():
        return []
    from gridsieve.tools import report

    try:
        return report.correct(result.folder, result.verdict, anyway=anyway, workers=workers)
    except Exception as error:  # the verdict is in, and a page must not hide it
        return [report.uncorrected(result.folder, error)]


def _comparison(result: api.Run) -> str:
    """How the fresh verdict stands to the one that the run saved, which it never relies on."""
    try:
        saved = msgspec.json.decode((result.folder / "summary.json").read_bytes(), type=dict)
    except (OSError, msgspec.DecodeError):
        saved = {}
    if "promises" not in saved:
        return "There is no readable summary.json to compare with."
    fresh = msgspec.json.decode(msgspec.json.encode(result.verdict))
    if saved.get("format") != fresh["format"] and saved.get("promises") == fresh["promises"]:
        return "The saved summary.json has an older format, and the same verdict on each promise."
    changed = [key for key, value in fresh.items() if _differs(saved.get(key, value), value)]
    if changed and result.verdict.verifiable < 1 and "promises" not in changed:
        return "The saved summary.json covers thinned rounds too, and agrees on each promise."
    if changed:
        return f"This differs from the saved summary.json in: {', '.join(changed)}."
    return "This matches the saved summary.json."


def _differs(saved: object, fresh: object) -> bool:
    """A figure that an earlier release did not give is no difference."""
    if isinstance(saved, dict) and isinstance(fresh, dict):
        return any(key not in fresh or _differs(value, fresh[key]) for key, value in saved.items())
    if isinstance(saved, list) and isinstance(fresh, list) and len(saved) == len(fresh):
        return any(map(_differs, saved, fresh))
    return saved != fresh


def _answer(result: api.Run, *closing: str) -> Answer:
    words = verdict.describe(result.verdict, result.folder, *closing)
    return Answer(result.verdict, words, result.verdict.exit_code)
