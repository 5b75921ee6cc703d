"""This machine's side of a live run: its folder, its seat, the launcher, and the run folder."""

import os
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path

from gridsieve import judge
from gridsieve.engine.cluster import collecting, parts
from gridsieve.engine.cluster.holdings import Holdings
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.seat import Seat
from gridsieve.engine.cluster.ssh import RemoteConfig, Remotes
from gridsieve.engine.cluster.terms import Out
from gridsieve.engine.live import concluding, launcher
from gridsieve.engine.progress import Progress, Silent
from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import InputError, SimulatorError
from gridsieve.gathering import absent
from gridsieve.gathering.gather import gather
from gridsieve.plugins import archive, current
from gridsieve.records import log
from gridsieve.records.mirror import read_ledger
from gridsieve.records.raw import FOLDER
from gridsieve.runfolder import names, removal
from gridsieve.runner import resuming, tables
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders

_SECRET_BYTES = 32


def run(
    scenario: Scenario,
    out: Path,
    hosts: Hosts,
    *,
    slowdown: float | None = None,
    resume: bool = False,
    progress: Progress | None = None,
    verdicts: Verdicts | None = None,
    secret: bytes | None = None,
    seated: Callable[[Seat], object] = lambda _: None,
) -> None:
    """Run this machine's part. Host 0, or one that stands in for it, then fills ``out``."""
    verdicts, note = verdicts or Verdicts(), (progress or Silent()).note
    if resuming.is_finished(out, hosts) and not resuming.was_stood_in_for(out, hosts):
        if not resume:
            raise folders.taken(out)
        if resuming.has_logs_left(out, hosts):
            with folders.running(out):
                gather(out, workers=verdicts.workers)
        return note("the run in this folder has ended")
    if resume and secret is None and resuming.has_done_its_part(scenario, slowdown, out, hosts):
        return note("this host's run has ended")
    with ExitStack() as exits:
        folder = exits.enter_context(_holding(out, hosts, secret))
        if hosts.is_alone and resuming.was_being_gathered(out):
            gather(out, workers=verdicts.workers)
            return note("the run in this folder has ended")
        is_new = resuming.is_new(scenario, folder)
        seat: Seat | None = None
        if is_new:
            exits.enter_context(removal.undoing(folder, lambda error: _is_void(seat, error)))
        else:
            note("resuming the run in this folder")
        secret = secret or _secret(folder, hosts, resume, is_new)
        seat = Seat(scenario, out, folder, hosts, secret, slowdown=slowdown, resumes=resume)
        seated(seat)
        if hosts.is_guest:
            parts.Label(Out.of(out), parts.folder_on(folder)).save(folder)
        if hosts.index is None and not hosts.is_alone:
            config = RemoteConfig(out.absolute(), hosts, secret, scenario, slowdown, resume)
            config.code = archive.pack(copy, public=False) if (copy := current()) else None
            remotes = exits.enter_context(closing(Remotes(config, hosts.addresses(), note)))
            exits.callback(_see_off, seat, remotes)
            seat.tend = partial(_tend, seat, remotes)
        exits.enter_context(tables.serving(seat, scenario, verdicts.workers))
        exits.enter_context(closing(seat))
        try:
            launcher.run(scenario, seat, slowdown=slowdown, progress=progress, verdicts=verdicts)
        except (SimulatorError, OSError, KeyboardInterrupt):
            with suppress(OSError):  # the first error is the one to tell
                _finish(scenario, seat, verdicts, note)
            raise
        _finish(scenario, seat, verdicts, note)


@contextmanager
def _holding(out: Path, hosts: Hosts, secret: bytes | None) -> Iterator[Path]:
    if hosts.is_guest:
        ask = partial(collecting.run_of_host_0, hosts, secret or hosts.secret())
        with parts.holding(out, hosts, ask) as folder:
            yield folder
    else:
        with folders.running(out):
            yield out


def _is_void(seat: Seat | None, error: BaseException) -> bool:
    """A first start that is refused, or never gets into its run, can simply be given again."""
    if seat is None:
        return True
    if isinstance(error, InputError):
        return not seat.has_joined or seat.is_void
    with closing(Holdings(seat.folder)) as disk:  # the run's first entry may rest on its vote
        return not (seat.has_joined or disk.has_voted())


def _secret(folder: Path, hosts: Hosts, resume: bool, is_new: bool) -> bytes:
    """A run that never leaves its folder has a secret of its own."""
    if not hosts.is_alone or hosts.store is not None:
        return hosts.secret()
    path, secret = folder / FOLDER / names.SECRET, os.urandom(_SECRET_BYTES)
    if not is_new:
        if path.is_file() or read_ledger(folder).verdict is not None:
            return path.read_bytes() if path.is_file() else secret
        raise InputError(
            f"{path} is missing, so this run cannot go on. If it was started with --store or "
            "--hosts, give those. Else `gridsieve gather` judges it as far as it went"
        )
    if resume:
        folders.make(path.parent)
        folders.replace(path, secret, mode=0o600)
    return secret


def _tend(seat: Seat, remotes: Remotes) -> None:
    remotes.may_run_on = seat.has_begun and not seat.has_verdict
    if not (seat.has_verdict and seat.has_joined):
        names = dict(enumerate(name.rpartition("@")[2] for name in seat.names))
        replaced = {one.index for one in seat.ledger.live() if one.name != names.get(one.index)}
        remotes.tend(is_calling_roll=seat.is_calling_roll, replaced=replaced)


def _see_off(seat: Seat, remotes: Remotes) -> None:
    """Parts exit after the verdict, and if they are kept out of the run as this host was."""
    if seat.has_verdict or (seat.has_begun and not seat.has_joined):
        remotes.await_exits()


def _finish(
    scenario: Scenario, seat: Seat, verdicts: Verdicts, note: Callable[[str], None]
) -> None:
    """Make the run folder, if that falls to this host. A run that can go on is left open."""
    if verdicts.conclusion is None:
        if seat.alone and not seat.resumes and log.files(seat.out):
            seat.close_store()
            gather(seat.out, workers=verdicts.workers)
        return
    if not seat.hosts.is_guest:
        return _make_folder(scenario, seat, verdicts, note)
    if (maker := seat.stand_by()) is None:
        maker = seat.index
        _stand_in(scenario, seat, verdicts, note)
    elif maker:
        note(f"{seat.contacts.label(maker)} has given the verdict, and has the run folder")
    parts.Label(Out.of(seat.given_out), maker).save(seat.folder)


def _stand_in(
    scenario: Scenario, seat: Seat, verdicts: Verdicts, note: Callable[[str], None]
) -> None:
    """On a shared file system, host 0 may still hold the run folder, or have finished it.

    Then this host only gives the verdict, and saves it if a finished folder has none yet.
    """
    assert verdicts.conclusion is not None
    with ExitStack() as exits:
        try:
            folders.make(seat.out)
            exits.enter_context(folders.running(seat.out))
        except InputError:
            verdicts.is_unsaved = True
            return
        if not resuming.is_finished(seat.out, seat.hosts):
            verdicts.stood_in = seat.out
            verdicts.tell(verdicts.conclusion.verdict)
            concluding.fit_to_disk(seat.out, scenario, verdicts.conclusion.info, verdicts, note)
            _make_folder(scenario, seat, verdicts, note)
        elif not (seat.out / names.SUMMARY).exists():
            verdicts.stood_in = seat.out


def _make_folder(
    scenario: Scenario, seat: Seat, verdicts: Verdicts, note: Callable[[str], None]
) -> None:
    with nullcontext() if seat.alone else seat.dismissing():
        parts.set_others_aside(seat.out, parts.run_in(seat.folder))
        if verdicts.islands is None and (lost := _bring_rows(scenario, seat, verdicts)):
            note(f"not all logs can be fetched: {lost}")
            verdicts.islands = []
        if verdicts.islands is not None:
            absent.seal(seat.out, scenario, seat.ledger, seat.logs.awaited_segment)
            verdicts.sealed = True
        seat.close_store()
        (seat.folder / FOLDER / names.SECRET).unlink(missing_ok=True)
        if not verdicts.sealed:
            gather(seat.out, [seat.folder], scenario=scenario, workers=verdicts.workers)
        # The others stand in only until they are dismissed.
        if not (seat.out / names.SUMMARY).exists() and (verdict := verdicts.on(seat.out)):
            judge.save(verdict, seat.out)


def _bring_rows(scenario: Scenario, seat: Seat, verdicts: Verdicts) -> str | None:
    """As tables from their owners. Or as logs, if those are to stay, or to make room as they go.

    Returns what is lost.
    """
    assert verdicts.conclusion is not None
    info = verdicts.conclusion.info
    if seat.alone or not info.complete or concluding.room(seat.out, scenario, info) < 0:
        return seat.logs.fetch(None).result()
    bring = partial(tables.bring, seat, scenario, verdicts.workers)
    try:
        absent.seal(seat.out, scenario, seat.ledger, seat.logs.awaited_segment, tables=bring)
    except FileNotFoundError as error:
        return str(error)
    return None
