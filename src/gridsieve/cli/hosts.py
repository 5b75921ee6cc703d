"""The options of ``run`` for a live run over several machines."""

from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import click

from gridsieve.cli import shell
from gridsieve.errors import InputError

if TYPE_CHECKING:
    from gridsieve.engine.live.hosts import Hosts

# The option, its field in Hosts, its type, its placeholder and its help.
_OPTIONS: list[tuple[str, str, Any, str | None, str]] = [
    ("--hosts", "names", str, "A,B,C", "Run on these machines. The first gets the run folder."),
    ("--host-index", "index", int, "K", "Run only this machine's part.  [default: all, by ssh]"),
    ("--spread", "spread", bool, None, "Put each island's controllers on different machines."),
    ("--bind", "bind", str, "ADDRESS", "This machine's address.  [default: from its name]"),
    ("--port", "port", int, "N", "Host 0's TCP port; the UDP ports follow it.  [default: 7400]"),
    ("--secret-file", "secret_file", shell.PATH, "FILE", "The secret that the hosts share."),
    ("--ssh", "ssh", str, "COMMAND", "How to reach the other machines.  [default: ssh]"),
    ("--remote-python", "remote_python", str, "PATH", "Their Python.  [default: this one's path]"),
    ("--data", "data", shell.PATH, "DIR", "Other hosts' stores and logs.  [default: in --out]"),
    ("--wait", "wait_s", float, "SECONDS", "How long to wait for a missing host.  [default: 60]"),
]


def options(command: Callable[..., shell.Answer]) -> Callable[..., shell.Answer]:
    for flag, name, kind, metavar, help in reversed(_OPTIONS):
        command = click.option(
            flag, name, type=kind, metavar=metavar, help=help, is_flag=kind is bool, default=None
        )(command)
    return command


def parse(values: dict[str, Any]) -> Hosts | None:
    given = {name: value for name, value in values.items() if value is not None}
    if "names" not in given:
        if given:
            flag = next(flag for flag, name, *_ in _OPTIONS if name in given)
            raise InputError(f"{flag} needs --hosts")
        return None
    from gridsieve.engine.live.hosts import Hosts

    given["names"] = [name.strip() for name in given["names"].split(",")]
    return Hosts(**given)
