"""Pages that carry their scripts, styles and data, and may load nothing else."""

import re
import zlib
from base64 import b64encode
from functools import cache
from hashlib import sha256
from importlib.resources import files

import msgspec
from jinja2 import Environment, FunctionLoader, StrictUndefined
from markupsafe import Markup

from gridsieve.tools.grammar import counted

# A page may open another one from memory, which inherits its policy. So they share one list.
_SCRIPTS = (
    "charts/vega.js",
    "charts/draw.js",
    "charts/gallery.js",
    "report/viewer.js",
    "report/page.js",
    "watch/page.js",
)
# In a name, these would turn the rest of its sentence around. Inside a tag they stay, as its key.
_DIRECTIONS = re.compile("[\u202a-\u202e\u2066-\u2069](?![^<]*>)")


@cache
def asset(name: str) -> Markup:
    """A file in a tool's ``assets``, named as in "report/page.js"."""
    tool, _, file = name.partition("/")
    return Markup(files("gridsieve.tools").joinpath(tool, "assets", file).read_text("utf-8"))


@cache
def _policy() -> str:
    """Vega compiles a spec's expressions with eval. No user's text is ever put into one."""
    digests = (b64encode(sha256(asset(name).encode()).digest()).decode() for name in _SCRIPTS)
    scripts = " ".join(f"'sha256-{digest}'" for digest in digests)
    return (
        "default-src 'none'; connect-src 'self'; img-src data:; style-src 'unsafe-inline'; "
        f"script-src 'unsafe-eval' {scripts}"
    )


def pack(data: object) -> str:
    """What ``unpack`` in draw.js reads. A page unpacks only the data that it shows."""
    return b64encode(zlib.compress(msgspec.json.encode(data), 4)).decode()


def render(template: str, **values: object) -> bytes:
    templates = Environment(
        loader=FunctionLoader(lambda name: str(asset(name))),
        autoescape=True,
        undefined=StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    templates.filters["counted"] = counted
    page = templates.get_template(template).render(asset=asset, policy=_policy(), **values)
    return _DIRECTIONS.sub("", page).encode(errors="replace")
