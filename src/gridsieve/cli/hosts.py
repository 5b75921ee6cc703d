"""The options of ``run`` and ``gather`` for a live run over several machines."""

from __future__ import annotations

from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from gridsieve.cli import shell
from gridsieve.errors import InputError

if TYPE_CHECKING:
    from gridsieve.engine.cluster.hosts import Hosts

_WAIT_HELP = "How long to wait for a host or plant.  [default: 60 to start, and 30 in a run]"
# The option, its field in Hosts, its type, its placeholder and its help.
_OPTIONS: list[tuple[str, str, Any, str | None, str]] = [
    ("--hosts", "names", str, "A,B,C", "The run's machines. The first gets the run folder."),
    ("--host-index", "index", int, "K", "Which of them this is.  [default: 0, and ssh]"),
    ("--spread", "spread", bool, None, "Put each island's controllers on different machines."),
    ("--bind", "bind", str, "ADDRESS", "This machine's address.  [default: from its name]"),
    ("--port", "port", int, "N", "Each host's TCP port; UDP ports follow it.  [default: 7400]"),
    ("--secret-file", "secret_file", shell.PATH, "FILE", "The secret that the hosts share."),
    ("--ssh", "ssh", str, "COMMAND", "How to reach the other machines.  [default: ssh]"),
    ("--remote-python", "remote_python", str, "PATH", "Their Python.  [default: this one's path]"),
    ("--data", "data", shell.PATH, "DIR", "Other hosts' stores and logs.  [default: in --out]"),
    ("--store", "store", str, "PLACE", "Keep the run in a shared folder, or s3://BUCKET/PREFIX."),
    ("--wait", "wait_s", float, "SECONDS", _WAIT_HELP),
]
_OF_A_RUN = {"--spread"}

Command = Callable[..., shell.Answer]


def options(command: Command) -> Command:
    return _with_options(command, set())


def gather_options(command: Command) -> Command:
    return _with_options(command, _OF_A_RUN)


def _with_options(command: Command, without: set[str]) -> Command:
    for flag, name, kind, metavar, help in reversed(_OPTIONS):
        if flag not in without:
            command = click.option(
                flag,
                name,
                type=kind,
                metavar=metavar,
                help=help,
                is_flag=kind is bool,
                default=None,
            )(command)
    return command


def for_gather(values: dict[str, Any]) -> list[object]:
    """The options with which ``gather`` reaches the same hosts."""
    given = ((flag, values.get(name)) for flag, name, *_ in _OPTIONS if flag not in _OF_A_RUN)
    return [word for flag, value in given if value is not None for word in (flag, value)]


def _store_of(values: dict[str, Any]) -> str | None:
    """A folder is made absolute, since other hosts may work elsewhere."""
    place: str | None = values.get("store")
    if place == "":
        raise InputError("--store: give a folder, or s3://BUCKET/PREFIX")
    return place if place is None or "://" in place else str(Path(place).expanduser().absolute())


def parse(values: dict[str, Any]) -> Hosts | None:
    """None: there is one machine and no ``--store``. It still takes ``--wait``."""
    given = {name: value for name, value in values.items() if value is not None}
    if "names" not in given:
        allowed = {"wait_s", "store", "secret_file"} if "store" in given else {"wait_s"}
        for flag in (flag for flag, name, *_ in _OPTIONS if name in given.keys() - allowed):
            raise InputError(f"{flag} needs --hosts")
    if not given:
        return None
    from gridsieve.engine.cluster.hosts import Hosts, check_wait, expand

    if given.keys() == {"wait_s"}:
        check_wait(given["wait_s"])
        return None
    if "names" in given:
        given["names"] = expand(given["names"])
    given["store"] = _store_of(values)
    return Hosts(**given)
