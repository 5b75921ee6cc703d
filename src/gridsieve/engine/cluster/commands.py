"""This machine's side of ``run --hosts`` and ``gather --hosts``."""

import math
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from gridsieve.engine.cluster import saved as parts
from gridsieve.engine.cluster.client import Caller
from gridsieve.engine.cluster.collector import Collector
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.messages import Answer, Done, Hello, Obey, Refused, Request, Welcome
from gridsieve.engine.cluster.peer import SILENT_SHARE, Cluster
from gridsieve.engine.cluster.server import Server
from gridsieve.engine.cluster.ssh import RemoteConfig, Remotes
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.interrupts import Interrupts
from gridsieve.engine.live.launcher import Launcher, Peers, gathering
from gridsieve.engine.live.orders import Orders
from gridsieve.engine.live.part import Part
from gridsieve.engine.progress import Progress, Silent
from gridsieve.errors import InputError
from gridsieve.runfolder import folders
from gridsieve.runfolder.raw import FOLDER
from gridsieve.scenario.model import Scenario

_OWN_FILES = {FOLDER, "state"}


def run(
    scenario: Scenario,
    out: Path,
    hosts: Hosts,
    *,
    slowdown: float | None,
    progress: Progress | None = None,
    workers: int | None = None,
    secret: bytes | None = None,
) -> None:
    """Run this machine's part. On host 0, that fills ``out`` with the records of all."""
    addresses = hosts.addresses()
    part = Part(
        scenario, hosts.folder(out), slowdown, hosts.here, hosts.names, addresses, hosts.spread
    )
    part.first_port, part.wait_s = hosts.port + 1, hosts.wait_s
    with ExitStack() as exits:
        peers = Peers()
        if not part.alone:
            part.secret = secret or hosts.secret()
        exits.enter_context(_guest_folder(part.folder) if part.host else gathering(out, workers))
        if not part.alone:
            config = RemoteConfig(out.absolute(), hosts, part.secret, scenario, slowdown)
            remotes = exits.enter_context(closing(Remotes(config, addresses)))
            peers = Cluster(part, hosts, remotes.tend, (progress or Silent()).note)
        Launcher(part, peers, progress).run()


def collect(out: Path, hosts: Hosts, secret: bytes | None = None, fetch: bool = True) -> list[str]:
    """Copy the other hosts' logs to ``out``, and offer this one's. Says who gave none, and why."""
    folder, addresses = hosts.folder(out).absolute(), hosts.addresses()
    caller = Caller(hosts, addresses, secret or hosts.secret(), None)
    interrupts, wait_s = Interrupts(), hosts.wait_s * SILENT_SHARE
    with interrupts.listening(), ExitStack() as exits:
        folders.make(folder)
        exits.enter_context(folders.running(folder))
        held = exits.enter_context(closing(HostLog(folder, hosts.here)))
        saved = parts.load(folder, None)
        if saved is not None:
            caller.nonce = saved.terms.nonce
            parts.close_log(held, folder, hosts.here, saved)

        def answer(host: int, request: Request) -> Answer:
            if isinstance(request, Hello):
                return Welcome(caller.nonce, None, math.inf, gathering=fetch)
            return Done() if isinstance(request, Obey) else Refused("it only offers its records")

        server = exits.enter_context(closing(Server(caller, held, answer)))
        config = RemoteConfig(out.absolute(), hosts, caller.secret)
        exits.enter_context(closing(Remotes(config, addresses))).tend(True)
        collector = Collector(caller, held, saved.orders if saved else Orders(), wait_s)
        if fetch:
            collector.run(interrupts)
        server.await_release(collector.gatherers if fetch else {0}, interrupts)
    if interrupts.interrupted:
        raise KeyboardInterrupt
    return [f"{hosts.label(host)}: {trouble}" for host, trouble in collector.trouble.items()]


@contextmanager
def _guest_folder(folder: Path) -> Iterator[None]:
    """Make and hold it. A part that host 0 has collected is set aside, and not removed."""
    saved = parts.load(folder, None) if folder.is_dir() else None
    if saved is not None and saved.collected:
        folder.rename(folder.with_name(f"earlier-{saved.terms.nonce[:8]}-{folder.name}"))
    try:
        folders.make(folder)
        foreign = {path.name for path in folder.iterdir()} - _OWN_FILES
    except OSError as error:
        raise InputError(f"{folder}: cannot use this folder: {error.strerror}") from None
    if foreign:
        raise folders.taken(folder)
    with folders.running(folder):
        yield
