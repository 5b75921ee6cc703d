"""Just enough SVG. Every text and attribute is escaped here, and nowhere else."""

import math
import re
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from markupsafe import Markup, escape

from gridsieve.judge.terms import Array

_NOT_XML = re.compile("[\x00-\x08\x0b-\x1f\ufffe\uffff]")


class Key(NamedTuple):
    """An entry of a legend: the CSS classes of its swatch, and its words."""

    style: str
    words: str


def tag(name: str, /, *children: object, **attributes: object) -> Markup:
    """An element. ``style_`` is its class, and ``_`` in any other attribute stands for ``-``."""
    spelled = "".join(
        f' {"class" if key == "style_" else key.replace("_", "-")}="{_spell(value)}"'
        for key, value in attributes.items()
        if value is not None
    )
    return Markup(f"<{name}{spelled}>{''.join(map(_spell, children))}</{name}>")


def _spell(value: object) -> str:
    if isinstance(value, Markup):
        return value
    if isinstance(value, float):
        return f"{round(value, 1):g}"
    return escape(_NOT_XML.sub("\ufffd", str(value)))


def figure(title: str, width: int, height: int, *children: Markup) -> Markup:
    return tag(
        "svg",
        *children,
        xmlns="http://www.w3.org/2000/svg",
        viewBox=f"0 0 {width} {height}",
        style_="figure",
        role="img",
        aria_label=title,
    )


def text(words: object, x: float, y: float, style: str | None = None) -> Markup:
    return tag("text", words, x=x, y=y, style_=style)


def box(x: float, y: float, width: float, height: float, style: str) -> Markup:
    return tag("rect", x=x, y=y, width=width, height=height, style_=style)


def shorten(name: str, most: int) -> str:
    """Names tend to differ at their ends, so the middle goes."""
    return name if len(name) <= most else f"{name[: most // 2]}…{name[1 - most + most // 2 :]}"


def legend(keys: list[Key], x: float, y: float) -> Iterator[Markup]:
    for key in keys:
        yield box(x, y - 9, 14, 10, key.style)
        yield text(key.words, x + 19, y)
        x += 34 + 6.1 * len(key.words)


def ticks(low: float, high: float, most: int) -> list[float]:
    """Round numbers between these two, at steps of 1, 2 or 5 times a power of ten."""
    rough = (high - low) / most
    power = 10.0 ** math.floor(math.log10(rough))
    step = next(factor * power for factor in (1, 2, 5, 10) if factor * power >= rough)
    return [step * k for k in range(math.ceil(low / step), math.floor(high / step) + 1)]


def runs(mask: Array) -> list[tuple[int, int]]:
    """Where each stretch of true values starts, and where it stops."""
    edges = np.flatnonzero(np.diff(mask, prepend=False, append=False)).tolist()
    return list(zip(edges[::2], edges[1::2], strict=True))


def polyline(x: Array, y: Array) -> str:
    """Path data through whole-numbered points, without those inside a level stretch."""
    keep = np.ones(len(x), bool)
    keep[1:-1] = (y[1:-1] != y[:-2]) | (y[1:-1] != y[2:])
    points = np.stack([x[keep], y[keep]], axis=1)
    steps = np.diff(points, axis=0)
    moves = steps[steps.any(axis=1)].ravel().tolist() or [0, 0]
    return f"M{x[0]} {y[0]}l{' '.join(map(str, moves)).replace(' -', '-')}"
