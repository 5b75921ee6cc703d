"""A chart with its data, which shows itself in a notebook and can be saved."""

import re
import resource
from dataclasses import dataclass, field
from importlib.util import find_spec
from pathlib import Path
from typing import Any, Final

import msgspec

from gridsieve.errors import InputError
from gridsieve.system.caching import cached_property

Spec = dict[str, Any]

FORMATS: Final = ("svg", "pdf", "png")
INK: Final = "#1b2533"
SOFT: Final = "#5b6675"
# The palette of Okabe and Ito, which stays distinct under color blindness.
PALETTE: Final = ["#0072B2", "#D55E00", "#009E73", "#CC79A7", "#E69F00", "#56B4E9", "#000000"]
STYLE: Final[Spec] = {
    "font": "Helvetica, Arial, Liberation Sans, sans-serif",
    "background": "#fff",
    "title": {"anchor": "start", "frame": "group", "fontSize": 12, "color": INK, "offset": 6},
    "view": {"stroke": "#cdd3dc"},
    "axis": {
        "domain": False,
        "gridColor": "#eceff4",
        "tickColor": "#cdd3dc",
        "tickSize": 3,
        "labelColor": SOFT,
        "labelFontSize": 11,
        "titleColor": SOFT,
        "titleFontSize": 11,
        "titleFontWeight": "normal",
    },
    "legend": {"orient": "top", "title": None, "labelColor": SOFT, "labelFontSize": 11},
    "range": {"category": PALETTE},
}
_PNG_PPI: Final = 216
_NOT_IN_XML: Final = re.compile("[\x00-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]")


def can_save() -> bool:
    return _obstacle() is None


def _obstacle() -> str | None:
    if find_spec("vl_convert") is None:
        return (
            "figures as files need the extra `figures`. "
            "Install gridsieve[figures], or run: pip install vl-convert-python"
        )
    if resource.getrlimit(resource.RLIMIT_AS)[0] != resource.RLIM_INFINITY:
        # vl-convert reserves tens of gigabytes of addresses, or aborts the process.
        return "figures as files need unlimited address space. Give `ulimit -v unlimited`"
    return None


def check_format(format: str) -> None:
    if format not in FORMATS:
        raise InputError(f"there is no format {format!r}; choose from {', '.join(FORMATS)}")
    if obstacle := _obstacle():
        raise InputError(obstacle)


def styled(spec: Spec) -> Spec:
    return {"$schema": "https://vega.github.io/schema/vega-lite/v6.json", "config": STYLE, **spec}


@dataclass(frozen=True)
class Figure:
    spec: Spec = field(repr=False)  # Vega-Lite, with the data inside

    def save(self, path: str | Path) -> Path:
        """Write the figure as SVG, PDF or PNG, by the file's ending."""
        path = Path(path).expanduser()
        check_format(format := path.suffix[1:].lower())
        import vl_convert

        if format == "svg":
            content = self._svg.encode()
        elif format == "pdf":
            content = vl_convert.svg_to_pdf(self._svg)
        else:
            content = vl_convert.svg_to_png(self._svg, ppi=_PNG_PPI)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
        return path

    @cached_property
    def _svg(self) -> str:
        import vl_convert

        text = msgspec.json.encode(_for_xml(self.spec)).decode()
        return vl_convert.vegalite_to_svg(text, allowed_base_urls=[])

    def _repr_mimebundle_(self, **_: object) -> dict[str, Any]:
        """Notebooks draw Vega-Lite themselves. The image is for viewers that do not."""
        shown: dict[str, Any] = {"application/vnd.vegalite.v5+json": self.spec}
        return shown | ({"image/svg+xml": self._svg} if can_save() else {})


def _for_xml(value: object) -> object:
    """vl-convert aborts the process on a character that XML cannot hold."""
    if isinstance(value, dict):
        return {key: _for_xml(item) for key, item in value.items()}
    if isinstance(value, list):
        return [_for_xml(item) for item in value]
    return _NOT_IN_XML.sub("\ufffd", value) if isinstance(value, str) else value
