"""What all hosts of a run must have in common, at its start and whenever they go on with it.

The terms are in entry 0. Only a start of the plug-ins tells the user's inputs from their logs, so
the hosts enter the digests of those as they find them.
"""

from collections.abc import Iterable
from hashlib import blake2b, sha256
from pathlib import Path
from typing import Self

from msgspec import Struct, json, msgpack

from gridsieve import plugins
from gridsieve import scenario as scenarios
from gridsieve.ledger.state import Ledger
from gridsieve.plugins.copy import OUTPUT
from gridsieve.plugins.named import Role
from gridsieve.scenario.model import Scenario
from gridsieve.system.version import build

INPUTS = "inputs"  # the topic of those notes
VERSION, SECRET = "version of gridsieve", "secret"
ORIGIN = "--out"  # of host 0; the other hosts may have any
STORE = "kind of store"
HOSTS = "--hosts"  # of host 0, when it began the run

Terms = dict[str, str]  # each key reads well after "another"


class Out(Struct, frozen=True):
    """A command's ``--out``. Only this tells two runs of one scenario apart before they start."""

    given: str
    absolute: str

    @classmethod
    def of(cls, out: Path) -> Self:
        return cls(str(out), str(out.resolve()))

    @classmethod
    def origin(cls, terms: Terms) -> Self:
        return json.decode(terms[ORIGIN], type=cls)

    def is_named_by(self, later: Self) -> bool:
        """On a replacement, the same command may be given in another working folder."""
        return self.absolute == later.absolute or (
            self.given == later.given and not Path(self.absolute).exists()
        )


def of(scenario: Scenario, slowdown: float | None, spread: bool | None) -> Terms:
    """``spread`` is None on one machine, which can go on with any run."""
    whole = scenarios.dumps(scenario), sorted(dict(scenarios.attachments(scenario)).items())
    plug_ins, files = plugins.digests(scenario, Role.CODE, Role.LISTED)
    return {
        VERSION: build(),
        "scenario": sha256(msgpack.encode(whole)).hexdigest(),
        "--slowdown": str(slowdown),
        **({} if spread is None else {"--spread": str(spread)}),
        **{f"version of the plug-in {spec}": digest for spec, digest in plug_ins.items()},
        **{f"version of the file {name}": digest for name, digest in files.items()},
    }


def key(secret: bytes, run: str, purpose: str) -> bytes:
    master = blake2b(secret).digest()
    return blake2b(f"{run}/{purpose}".encode(), key=master, digest_size=32).digest()


def check_value(secret: bytes, run: str) -> str:
    """It does not give the secret away."""
    return key(secret, run, "check value").hex()[:16]


def difference(ours: Terms, theirs: Terms) -> str | None:
    """What ``theirs`` has in place of ours, as in "another scenario"."""
    for name, own in ours.items():
        if theirs.get(name, own) != own:
            return f"another {name}" + (f" ({theirs[name]}, not {own})" if name == VERSION else "")
    return None


def own_inputs(copy: plugins.Copy) -> dict[str, str]:
    needed = [name for name, one in copy.digests(Role.CODE, Role.LISTED).items() if one != OUTPUT]
    return copy.digests() | {"the list of your modules and `files`": ascii(needed)}


def entered_inputs(ledger: Ledger) -> dict[str, str]:
    """The first digest of each file, unless the user's code writes that on some host."""
    found: dict[str, str] = {}
    for note in ledger.notes.get(INPUTS, []):
        found |= news(msgpack.decode(note.payload, type=dict[str, str]), found)
    return found


def news(own: dict[str, str], entered: dict[str, str]) -> dict[str, str]:
    return {
        name: digest
        for name, digest in own.items()
        if name not in entered or (digest == OUTPUT and entered[name] != OUTPUT)
    }


def differing_input(own: dict[str, str], entered: dict[str, str]) -> str | None:
    for name, digest in own.items():
        if entered.get(name, digest) != digest and OUTPUT not in (digest, entered[name]):
            return name
    return None


def take_outputs(copy: plugins.Copy, entered: dict[str, str]) -> None:
    """Hosts may share a file system."""
    for entry in copy.entries():
        if entered.get(entry.name) == OUTPUT:
            copy.note_output(entry.path)


def have_told(ledger: Ledger, writers: Iterable[str]) -> bool:
    return {note.author for note in ledger.notes.get(INPUTS, [])}.issuperset(writers)
