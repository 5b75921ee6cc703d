"""What all hosts of a run must have in common. Entry 0 has these terms."""

import re
from hashlib import blake2b, sha256
from pathlib import Path
from typing import Self

from msgspec import Struct, json, msgpack

from gridsieve import plugins
from gridsieve import scenario as scenarios
from gridsieve.plugins.named import Role
from gridsieve.scenario.model import Scenario
from gridsieve.system.version import build

VERSION, SECRET = "version of gridsieve", "secret"
ORIGIN = "--out"  # of host 0; the other hosts may have any
STORE = "kind of store"
HOSTS = "--hosts"  # of host 0, when it began the run

_FOLDER_OF_A_PLUG_IN = re.compile(r'"/[^"]*/(?=[^"/]+\.py:)')  # each host may have another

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
    text = _FOLDER_OF_A_PLUG_IN.sub('"', scenarios.dumps(scenario))
    whole = text, sorted(dict(scenarios.attachments(scenario)).items())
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
