"""A tool's folder of results, which is whole or not there."""

import shutil
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from gridsieve.runfolder import folders


@contextmanager
def whole_or_none(
    mark: Path, text: str, results: Iterable[str], beside: Mapping[str, bytes] = {}
) -> Iterator[None]:
    """Claim the folder of ``mark``. If the block fails, remove what would bar the next try.

    ``results`` are globs for what the block writes, all of which can be made again.
    """
    folder = mark.parent
    new = [path for path in (folder, *folder.parents) if not path.exists()]
    with ExitStack() as undo:
        undo.callback(_remove_if_empty, new)
        with folders.claim(mark, text, beside):
            try:
                yield
            except BaseException:
                written = [path for glob in results for path in folder.glob(glob)]
                for path in (*written, *(folder / name for name in beside), mark):
                    if path.is_dir():
                        shutil.rmtree(path)
                    else:
                        path.unlink(missing_ok=True)
                raise
        undo.pop_all()


def _remove_if_empty(made: list[Path]) -> None:
    with suppress(OSError):
        for folder in made:
            folder.rmdir()
