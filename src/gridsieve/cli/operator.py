"""The commands that reach into a live run while it goes on: ``inject`` and ``stop``."""

from pathlib import Path

import click

from gridsieve.cli import shell
from gridsieve.cli.shell import Answer


@shell.command
@shell.folder_argument
@click.argument("event")
def inject(folder: Path, event: str) -> Answer:
    """Add an event to the live run that is going on in DIR.

    EVENT is an inline TOML table without `at`, such as '{do = "trip", nodes = ["harris/quay"]}'.
    """
    from gridsieve.engine.live import operator

    injected = operator.inject(folder, event)
    made = injected.event
    words = f"Event {injected.number} starts in round {made.at}: {made.do} {', '.join(made.named)}"
    if made.until is not None:
        words += f", until {made.until}"
    words += injected.caveat()
    told = {"event": injected.number, "id": injected.id, "at": made.at, "nodes": made.named}
    return Answer(told | {"silent_hosts": injected.silent, "begins": injected.begins}, words)


@shell.command
@shell.folder_argument
def stop(folder: Path) -> Answer:
    """End the live run that is going on in DIR. Its own command then gives the verdict."""
    from gridsieve.engine.live import operator

    rounds = operator.stop(folder)
    return Answer({"rounds": rounds}, f"The run ends after {rounds:,} rounds.")
