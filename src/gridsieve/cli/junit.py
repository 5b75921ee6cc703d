"""``--junit``: a verdict as test cases, for a CI job."""

import functools
import re
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple
from xml.etree import ElementTree

import click
import msgspec

from gridsieve.cli import shell, terminal
from gridsieve.cli.shell import Answer
from gridsieve.errors import InputError

if TYPE_CHECKING:
    from gridsieve.judge.verdict import Verdict

_NOT_IN_XML = re.compile("[^\t\n\x20-\ud7ff\ue000-\ufffd\U00010000-\U0010ffff]")
_TAGS = {"broken": "failure", "inconclusive": "skipped", "not_exercised": "skipped"}
_TAGS_OF_EXPECTATIONS = {True: "", False: "failure", None: "skipped"}


class JunitCase(NamedTuple):
    name: str
    tag: str = ""  # failure, error or skipped; none if it passed
    message: str = ""


def option(body: Callable[..., Answer]) -> Callable[..., Answer]:
    """Add ``--junit``. With ``[expect]``, the file's cases are the expectations."""

    @click.option(
        "--junit",
        type=shell.PATH,
        metavar="FILE",
        help="Write each promise or expectation as a test case, in JUnit's XML.",
    )
    @functools.wraps(body)
    def reporting(junit: Path | None, **options: Any) -> Answer:
        if junit is None:
            return body(**options)
        is_guest = bool(options.get("index"))  # the file may be host 0's too
        _require_free(junit)
        began = time.monotonic()
        if not is_guest:
            _clear(junit)
        try:
            answer = body(**options)
        except BaseException as error:
            try:
                bars = isinstance(error, InputError) and _would_take(junit, options.get("out"))
                if not (is_guest or bars):
                    _write(junit, "gridsieve", [_error(shell.diagnose(error)[0])], began)
            except (OSError, InputError) as second:
                terminal.complain(shell.diagnose(second)[0])
            raise
        if "promises" in (data := msgspec.to_builtins(answer.data)):  # else another host has them
            _write(junit, *_cases(data), began)
        return answer

    return reporting


def clear_named(words: list[str]) -> None:
    """A command that is refused, or cannot even be parsed, leaves no earlier job's result."""
    lenient = click.Command(None, params=[click.Option(["--junit"], type=shell.PATH)])
    lenient.params.append(click.Option(["--host-index"], type=int))
    lenient.ignore_unknown_options = True
    parsed = lenient.make_context(None, list(words), resilient_parsing=True)
    path, host = parsed.params.get("junit"), parsed.params.get("host_index")
    if isinstance(path, Path) and not (isinstance(host, int) and host > 0):
        with suppress(OSError):
            _clear(path)


def _clear(path: Path) -> None:
    """Spoil an earlier job's result, so that it cannot pass for this one's, however that ends."""
    if path.is_file() and _is_junit(path):
        _write(path, "gridsieve", [_error("the command did not finish")], time.monotonic())


def _require_free(path: Path) -> None:
    if path.is_file() and path.stat().st_size and not _is_junit(path):
        raise InputError(f"--junit {path}: this file exists, and is no JUnit file to replace")


def _is_junit(path: Path) -> bool:
    try:
        with path.open("rb") as file:
            _, root = next(ElementTree.iterparse(file, ["start"]))
    except (ElementTree.ParseError, LookupError, ValueError):  # or an unknown encoding
        return False
    return root.tag in ("testsuites", "testsuite")


def _would_take(path: Path, out: Path | None) -> bool:
    """Whether the file would be the first in the run's folder, and so bar the corrected command."""
    return bool(out and path.resolve().is_relative_to(out.resolve()) and not any(out.glob("*")))


def _error(message: str) -> JunitCase:
    return JunitCase("the run gives a verdict", "error", message)


def _cases(data: dict[str, Any]) -> tuple[str, list[JunitCase]]:
    from gridsieve.judge.verdict import Verdict

    verdict = msgspec.convert(data, Verdict)
    reasons = [data["error"]] if "error" in data else verdict.inconclusive
    if verdict.gate and verdict.gate.status == "inconclusive" and not reasons:
        reasons = [f"{one.wanted}: {one.found}" for one in verdict.gate.expectations if not one.met]
    whole = _error("\n".join(reasons)) if reasons else JunitCase("the run gives a verdict")
    return verdict.name, [whole, *_expected(verdict)]


def _expected(verdict: "Verdict") -> Iterator[JunitCase]:
    why = {
        promise: f": {first.node or first.island} in round {first.round}: {first.words}"
        for promise, finding in verdict.findings.items()
        for first in finding.violations[:1]
    }
    if not verdict.gate:
        for promise, status in verdict.promises.items():
            yield JunitCase(promise, _TAGS.get(status, ""), status + why.get(promise, ""))
        return
    for one in verdict.gate.expectations:
        tag = _TAGS_OF_EXPECTATIONS[one.met]
        yield JunitCase(one.wanted, tag, one.found + why.get(one.wanted.partition(" ")[0], ""))


def _write(path: Path, name: str, cases: list[JunitCase], began: float) -> None:
    _require_free(path)  # the run may have made it meanwhile
    tags = [case.tag for case in cases]
    root = ElementTree.Element("testsuites")
    suite = ElementTree.SubElement(
        root,
        "testsuite",
        name=name,
        tests=str(len(cases)),
        failures=str(tags.count("failure")),
        errors=str(tags.count("error")),
        skipped=str(tags.count("skipped")),
        time=f"{time.monotonic() - began:.3f}",
    )
    for case in cases:
        element = ElementTree.SubElement(suite, "testcase", classname=name, name=case.name)
        if case.tag:
            ElementTree.SubElement(element, case.tag, message=case.message).text = case.message
    ElementTree.indent(root)
    text = _NOT_IN_XML.sub("\ufffd", ElementTree.tostring(root, "unicode"))
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f'<?xml version="1.0" encoding="utf-8"?>\n{text}\n', encoding="utf-8")
