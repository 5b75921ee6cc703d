"""What to do next with the folder of a command that has failed."""

from pathlib import Path

from gridsieve.cli import terminal
from gridsieve.runfolder import manifest, names


def can_go_on(folder: Path) -> bool:
    """Then the command that has failed is also the one to give next."""
    from gridsieve.records.mirror import read_ledger

    ledger = read_ledger(folder)
    is_shared = len({writer.index for writer in ledger.writers.values()}) > 1
    is_open = ledger.verdict is None and not (folder / names.MANIFEST).exists()
    return is_open and (is_shared or (folder / names.RESUME).exists())


def with_advice(error: BaseException, folder: Path) -> BaseException:
    """The error, with the command that gives a verdict on what the folder holds."""
    from gridsieve.gathering import absent

    parts = [folder, *folder.glob("host-*/")]
    if (folder / manifest.FILE_NAME).exists() and not absent.is_behind(folder, parts):
        error.add_note(f"To judge what was recorded: {terminal.command_line('verify', folder)}")
    elif manifest.can_be_gathered(folder):
        gather = terminal.command_line("gather", folder)
        error.add_note(f"To give the run up, and judge what was recorded: {gather}")
        if isinstance(error, OSError):
            elsewhere = terminal.command_line("gather", "NEW_DIR", folder)
            error.add_note(f"Or, to write the tables on another disk: {elsewhere}")
    return error
