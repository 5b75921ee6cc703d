"""What every command shares: its exit status, ``--json``, and the common options."""

import errno
import functools
import os
import re
import resource
import shlex
import stat
import sys
import traceback
from collections.abc import Callable, Iterable
from contextlib import nullcontext
from pathlib import Path
from typing import Any, NamedTuple

import click
import msgspec
from rich.console import RenderableType

from gridsieve.cli import terminal
from gridsieve.errors import InputError, SimulatorError
from gridsieve.scenario import settings

BAD_INPUT = 2
INCONCLUSIVE = 3
_LEAST_ADDRESS_BYTES = 1900 << 20


class _PlainPath(click.Path):
    """A shell leaves the tilde in ``--out=~/runs``."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        return super().convert(os.path.expanduser(value), param, ctx)


PATH = _PlainPath(path_type=Path, readable=False)
COUNT = click.IntRange(min=1)


class Answer(NamedTuple):
    """A command's result, once for programs and once for people."""

    data: object
    words: RenderableType
    status: int = 0


def _json_escape(found: re.Match[str]) -> str:
    """JSON lets some characters stand that a terminal obeys."""
    return f"\\u{ord(found[0]):04x}"


def command(body: Callable[..., Answer]) -> click.Command:
    """Make a command of a function. Status 1 comes only from an answer, never from a failure."""

    @functools.wraps(body)
    def answer(json: bool, **options: Any) -> None:
        try:
            _check_address_space()
            with terminal.output_aside() if json else nullcontext():
                data, words, status = body(**options)
        except BaseException as error:  # a plug-in's sys.exit() is a failure like any other
            cause, status = diagnose(error)
            terminal.complain(cause)
            data, words = {"error": cause, "exit_code": status}, ""
        try:
            if json:
                encoded = msgspec.json.format(msgspec.json.encode(data, enc_hook=os.fspath))
                click.echo(terminal.CONTROL.sub(_json_escape, encoded.decode()).encode())
            elif words:
                terminal.show(words)
        except OSError as error:
            closed = error.errno == errno.EIO and stat.S_ISCHR(os.fstat(1).st_mode)
            if not (closed or isinstance(error, BrokenPipeError)):
                terminal.complain(f"cannot print the result: {error.strerror}")
                os._exit(INCONCLUSIVE)
            # Nobody reads it, as under `| head`. The status still tells the verdict.
            os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        sys.exit(status)

    made = click.command(answer)
    made.params.append(click.Option(["--json"], is_flag=True, help="Print the result as JSON."))
    return made


def _check_address_space() -> None:
    """With less, the libraries crash or spin for good, and no error reaches this code."""
    if 0 <= (limit := resource.getrlimit(resource.RLIMIT_AS)[0]) < _LEAST_ADDRESS_BYTES:
        raise InputError(
            f"gridsieve needs {_LEAST_ADDRESS_BYTES >> 20} MiB of address space, though it uses "
            f"far less memory, and the limit is {limit >> 20}. Give `ulimit -v unlimited`"
        )


def diagnose(error: BaseException) -> tuple[str, int]:
    """What to tell the user of a failure, and the exit status that it means."""
    notes = getattr(error, "__notes__", [])
    if isinstance(error, InputError):
        return str(error), BAD_INPUT
    if isinstance(error, OSError) and error.filename and error.strerror:
        return "\n".join([f"{error.filename}: {error.strerror}", *notes]), INCONCLUSIVE
    if isinstance(error, SimulatorError | OSError):
        return "\n".join([str(error), *notes]), INCONCLUSIVE
    if isinstance(error, KeyboardInterrupt):
        return "\n".join(["interrupted", *notes]), INCONCLUSIVE
    if isinstance(error, RuntimeError) and error.args == ("can't start new thread",):
        return f"{error}. Raise `ulimit -u`, or `ulimit -v`", INCONCLUSIVE
    trace = "".join(traceback.format_exception(error)).rstrip()
    return f"the simulator itself failed.\n{trace}", INCONCLUSIVE


def overrides(body: Callable[..., Answer]) -> Callable[..., Answer]:
    """Add the options that override a scenario, and pass them on as one table by dotted key."""

    @click.option("--seed", type=int, metavar="N", help="Override the scenario's seed.")
    @click.option(
        "--rounds",
        type=int,
        metavar="N",
        help="Override the run's length. Events that no longer fit are dropped.",
    )
    @policy_option
    @click.option(
        "--set",
        "changes",
        multiple=True,
        metavar="KEY=VALUE",
        help="Override any key of the scenario, as in network.loss=0.1.",
    )
    @functools.wraps(body)
    def merged(
        seed: int | None,
        rounds: int | None,
        policy: str | None,
        changes: tuple[str, ...],
        **options: Any,
    ) -> Answer:
        short = {"seed": seed, "rounds": rounds, "control.policy": policy}
        given = {key: value for key, value in short.items() if value is not None}
        return body(overrides=settings.parse_one("--set", changes) | given, **options)

    return merged


scenario_argument = click.argument("source", metavar="SCENARIO")
folder_argument = click.argument("folder", metavar="DIR", type=PATH)
policy_option = click.option(
    "--policy",
    metavar="P",
    help="screened, a baseline such as average or trust, or a plug-in: FILE.py:Class.",
)
workers_option = click.option(
    "--workers", type=COUNT, metavar="N", help="Cores to use.  [default: all]"
)


def commands(given: Iterable[str]) -> list[list[str]]:
    """The words of each ``--program``."""
    try:
        return [shlex.split(command) for command in given]
    except ValueError as error:
        raise InputError(f"--program: {error}") from None


trust_option = click.option(
    "--trust-code", is_flag=True, help="Allow running the code that a run folder holds or names."
)
