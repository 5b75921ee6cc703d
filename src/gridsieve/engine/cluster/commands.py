"""This machine's side of ``run --hosts`` and ``gather --hosts``."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import (
    AbstractContextManager,
    ExitStack,
    closing,
    contextmanager,
    nullcontext,
    suppress,
)
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from gridsieve.engine.cluster import saved as parts
from gridsieve.engine.cluster.client import Caller, Pool
from gridsieve.engine.cluster.collector import Collector
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.joining import NewRunCalled
from gridsieve.engine.cluster.loop import Loop
from gridsieve.engine.cluster.messages import (
    Answer,
    Farewell,
    Hello,
    Refused,
    Request,
    Status,
    Welcome,
)
from gridsieve.engine.cluster.peer import Cluster
from gridsieve.engine.cluster.saved import Out, PartFile, run_in
from gridsieve.engine.cluster.server import Server
from gridsieve.engine.cluster.ssh import RemoteConfig, Remotes
from gridsieve.engine.live.concluding import fit_to_disk, give_verdict
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.launcher import Launcher, gathering
from gridsieve.engine.live.part import Part
from gridsieve.engine.live.peers import Peers
from gridsieve.engine.live.remote_judging import JudgeServer, RemoteJudge, judges_of
from gridsieve.engine.progress import Progress, Silent
from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import InputError
from gridsieve.gathering import absent
from gridsieve.gathering.conclusion import Judge, ask_each, supply
from gridsieve.gathering.follower import Follower, Holdings
from gridsieve.gathering.outlines import joined, lacking
from gridsieve.plugins import archive
from gridsieve.records.info import RunInfo, saved_info
from gridsieve.records.mark import Mark, difference
from gridsieve.records.raw import FOLDER
from gridsieve.runfolder import manifest, names
from gridsieve.scenario import read_resolved
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders
from gridsieve.system.interrupts import Interrupts


def run(
    scenario: Scenario,
    out: Path,
    hosts: Hosts,
    *,
    slowdown: float | None,
    progress: Progress | None = None,
    verdicts: Verdicts | None = None,
    secret: bytes | None = None,
    judging: ExitStack | None = None,
) -> None:
    """Run this machine's part. On host 0, that fills ``out`` with the records of all.

    The other hosts then stand by until ``judging`` is closed.
    """
    addresses, verdicts = hosts.addresses(), verdicts or Verdicts()
    part = Part(
        scenario, hosts.folder(out), slowdown, hosts.here, hosts.names, addresses, hosts.spread
    )
    part.first_port, part.wait_s = hosts.port + 1, hosts.wait_s
    if part.alone:
        with gathering(out, verdicts):
            return Launcher(part, Peers(), progress, verdicts).run()
    part.secret = secret or hosts.secret()
    part.out = out.absolute() if hosts.is_guest and hosts.data else None
    parts.check_folder(part, out)
    config = RemoteConfig(out.absolute(), hosts, part.secret, scenario, slowdown)
    if part.copy and hosts.index is None:
        config.code = archive.pack(part.copy, public=False)

    def take_part() -> None:
        folder = _guest_folder(part, out) if part.host else gathering(out, verdicts)
        note = (progress or Silent()).note
        with ExitStack() as exits:
            remotes = exits.enter_context(closing(Remotes(config, addresses, note)))
            loop = exits.enter_context(closing(Loop()))
            with folder, ExitStack() as taken:
                take_out = partial(_take_out, part, out.absolute(), verdicts, taken)
                peers = Cluster(loop, part, out, hosts, remotes.tend, take_out, note)
                exits.callback(peers.dismiss)
                Launcher(part, peers, progress, verdicts).run()
            if judging is not None:
                judging.push(exits.pop_all())

    try:
        take_part()
    except NewRunCalled:
        parts.set_aside(part.folder)
        take_part()


def collect(
    out: Path,
    hosts: Hosts,
    verdicts: Verdicts | None,
    others: Sequence[Path] = (),
    secret: bytes | None = None,
    run: str = "",
) -> list[str]:
    """Copy the other hosts' logs to ``out``, and offer this one's. Says who gave none, and why.

    Without ``verdicts``, it only offers. ``others`` are more folders of the run here.
    ``run`` is the run that is meant, if ``out`` does not say.
    """
    fetch, notes = verdicts is not None, list[str]()
    folder, addresses = part_of(out, hosts, run).absolute(), hosts.addresses()
    mark = Mark(run=run or run_in(out) or run_in(folder))
    if other := difference(mark, Mark(run=run_in(folder))):
        raise InputError(f"{folder}: this is a part of {other}")
    is_free = hosts.may_use(out, {FOLDER}) and not names.has_foreign_records(out)
    if not (hosts.is_guest or mark.run or is_free):
        raise folders.taken(out)
    out = out.absolute()
    caller, interrupts = (
        Caller(hosts, addresses, secret or hosts.secret(), None, mark),
        Interrupts(),
    )
    with interrupts.listening(), ExitStack() as exits:
        folders.make(folder)
        exits.enter_context(folders.running(folder))
        held = exits.enter_context(closing(HostLog(folder, hosts.here)))
        file = PartFile(folder)
        stop, ended = (file.saved.stop, file.saved.ended) if file.saved else (None, False)
        if file.saved is not None:
            parts.log_stores(held, folder, hosts.here, file.saved, offered=True)

        async def answer(hello: Hello, request: Request) -> Answer:
            if isinstance(request, Status):
                return Welcome(position=math.inf, gathering=fetch)
            return Refused("it only offers its records")

        loop = exits.enter_context(closing(Loop()))
        server = exits.enter_context(closing(Server(loop, caller, held, answer)))
        server.judge = JudgeServer(Follower(folder, None), held.sync).answer
        config = RemoteConfig(out, hosts, caller.secret, run=mark.run)
        exits.enter_context(closing(Remotes(config, addresses))).tend(True)
        collector = Collector(loop, caller, held, lambda: stop, ended)
        ask = Pool(loop, caller).ask_judge
        if verdicts is not None:
            with ExitStack() as awaiting:
                awaiting.callback(collector.dismiss, Farewell())
                over = collector.await_ends(interrupts)
                judges = {folder: RemoteJudge(server.judge, 0.0)} | judges_of(
                    ask, out, over, hosts.wait_s
                )
                if not (interrupts.interrupted or collector.some_run_on):
                    with interrupts.raising():
                        _consult(out, [folder, *others], judges, verdicts, notes.append)
                collector.collect(interrupts, logs=verdicts.islands is None)
        server.await_release(collector.gatherers if fetch else {0}, interrupts)
        release = server.released_by.get(0)
        if collector.over or (release and release.over):
            file.change(ended=True)
            if release:
                file.change(collected=True, unjudged=False)
    if interrupts.interrupted:
        raise KeyboardInterrupt
    return notes + [
        f"{hosts.label(host)}: {trouble}" for host, trouble in collector.trouble.items()
    ]


def _consult(
    out: Path,
    here: list[Path],
    judges: dict[Path, Judge],
    verdicts: Verdicts,
    note: Callable[[str], None],
) -> None:
    """Get the verdict if the folder has no final one, and then the logs of any named islands.

    The caller holds the first of the folders ``here``.
    """
    info, held = saved_info(out), partial(_holdings, judges)
    if not manifest.listed(out) or (info and info.absent and _is_open(info, held().values())):
        if info and info.rounds_run and verdicts.islands is not None:  # its tables are made anew
            made = (name for host in info.hosts for name in host.islands if name not in info.absent)
            verdicts.islands += made
        others = [one for one in here if one != out]
        holding = nullcontext if here[0] == out else _holding
        give_verdict(out, None, judges, verdicts, note, others, holding)
    elif info and info.absent and manifest.is_as_sealed(out, "scenario.toml"):
        whole = replace(info, complete=not absent.has_failed_host(info))
        fit_to_disk(out, read_resolved(out / "scenario.toml"), whole, verdicts, note)
    info = saved_info(out)
    if info is None or not info.absent:
        verdicts.islands = None
    elif verdicts.islands:
        supply(judges[here[0]], absent.segments(out, info, verdicts.islands), held())


def _holdings(judges: dict[Path, Judge]) -> dict[Judge, Holdings]:
    return ask_each(list(judges.values()), lambda judge: judge.holdings())


def _is_open(info: RunInfo, held: Iterable[Holdings]) -> bool:
    """Whether a verdict was left open, or the hosts now have more than it rests on."""
    spans = joined(span for own in held for span in own.spans)
    more_stores = lacking(spans, info.segments) and not lacking(info.segments, spans)
    return bool(info.contested or absent.unjudged(info, spans) or more_stores)


def _holding(out: Path) -> AbstractContextManager[None]:
    folders.make(out)
    return folders.running(out)


def _take_out(part: Part, out: Path, verdicts: Verdicts, taken: ExitStack) -> bool:
    """On a shared file system, host 0 may still hold the run folder, or have finished it."""
    with suppress(InputError, OSError):
        if not manifest.listed(out) or absent.is_behind(out, [part.folder]):
            folders.make(out)
            taken.enter_context(gathering(out, verdicts, [part.folder]))
            verdicts.stood_in = out
    return verdicts.stood_in is not None


def part_of(out: Path, hosts: Hosts, run: str = "") -> Path:
    """Where this machine has its part of the run in ``out``. A later run may have set it aside."""
    usual = hosts.folder(out)
    run, wanted, started = run or run_in(out), Out.of(out), {}
    for folder in (usual, *usual.parent.glob(f"earlier-*-{usual.name}")) if hosts.is_guest else ():
        saved = PartFile(folder).saved
        if saved and (saved.run == run if run else saved.out.is_named_by(wanted)):
            started[folder] = saved.terms.started_unix
    return max(started, key=started.__getitem__, default=usual)


@contextmanager
def _guest_folder(part: Part, out: Path) -> Iterator[None]:
    """Make and hold it. A collected part of an earlier run is set aside, and not removed.

    If host 0 was lost before its verdict, the same ``--out`` still means that run.
    """
    folder = part.folder
    saved = PartFile(folder).saved
    if saved is not None and saved.collected and saved.run != run_in(out):
        is_awaited = saved.unjudged and saved.out.is_named_by(Out.of(out))
        if not is_awaited:
            parts.set_aside(folder)
    try:
        folders.make(folder)
        foreign = {path.name for path in folder.iterdir()} - {FOLDER, "state"}
    except OSError as error:
        raise InputError(f"{folder}: cannot use this folder: {error.strerror}") from None
    if foreign and not names.has_logs(folder):  # a part may have been gathered
        raise folders.taken(folder)
    with folders.running(folder):
        try:
            yield
        finally:
            with suppress(OSError):  # it goes only if a refused start has left it empty
                folder.rmdir()
