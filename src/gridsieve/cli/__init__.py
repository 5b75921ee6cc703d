"""The ``gridsieve`` command."""

import signal

import click

from gridsieve.cli import runs


@click.group(context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="gridsieve", prog_name="gridsieve")
def gridsieve() -> None:
    """Simulate DC microgrids whose controllers find hijacked neighbors and cut them out.

    \b
    Try:  gridsieve run tarnvale --out runs/first

    Exit status: 0 every promise held, 1 a promise broke, 2 bad input, 3 inconclusive.
    """


for command in (runs.run, runs.verify):
    gridsieve.add_command(command)


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    gridsieve(prog_name="gridsieve")
