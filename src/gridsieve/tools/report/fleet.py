"""The overview: the verdict in a line, and how much trouble each island is in."""

from typing import Final, NamedTuple

from gridsieve.judge.verdict import Harm, IslandVerdict
from gridsieve.scenario.model import Island
from gridsieve.tools.grammar import counted
from gridsieve.tools.report.events import Hits
from gridsieve.tools.report.traces import rated_amperes
from gridsieve.tools.summary import LiarCount

# From the most trouble to the least.
TONES: Final = {
    "broken": "with a broken promise",
    "warned": "worth a look",
    "inconclusive": "inconclusive",
    "attacked": "attacked, liars isolated",
    "faulted": "had faults",
    "calm": "undisturbed",
}
_DOTS: Final = {"hijack": "hijack", "sensor": "sensor", "crash": "down", "pause": "down"}


class Badge(NamedTuple):
    tone: str
    words: str
    dots: list[str]  # for each controller, the style of the gravest event that hit it

    @property
    def rank(self) -> tuple[int, bool]:
        return list(TONES).index(self.tone), "hijack" not in self.dots


class Extreme(NamedTuple):
    what: str
    bus: str
    per_unit: float
    real: str


def extremes(harm: Harm, islands: list[Island]) -> list[Extreme]:
    bases = {
        point: {"V": island.volts, "A": amperes}
        for island in islands
        for point, amperes in zip(island.points, rated_amperes(island), strict=True)
    }
    hijacked = harm.hijacked_share_max_node, harm.hijacked_share_max
    return [
        Extreme(what, bus, value, f"{value * bases[bus][unit]:.1f} {unit}{way}")
        for what, bus, value, unit, way in (
            ("lowest voltage", harm.voltage_min_bus, harm.voltage_min, "V", ""),
            ("highest voltage", harm.voltage_max_bus, harm.voltage_max, "V", ""),
            ("greatest honest share", harm.share_max_node, harm.share_max, "A", " in or out"),
            ("greatest hijacked share", *hijacked, "A", " in or out"),
        )
        if value is not None and bus in bases
    ]


def standing(
    island: IslandVerdict, nodes: list[str], hits: Hits, count: LiarCount, damaged: bool
) -> Badge:
    kinds = {
        name: {hit.do for hit in own} - {"load", "restore", "reinstate"}
        for name, own in hits.items()
    }
    dots = [_dot(kinds.get(node, set())) for node in nodes]
    converters = island.energy.converters.values() if island.energy else ()
    signs = {
        counted(island.false_isolations, "false isolation"): island.false_isolations,
        counted(island.false_alarms, "false alarm"): island.false_alarms,
        f"{counted(count.uncaught, 'liar')} not isolated": count.uncaught,
        f"{counted(count.out_of_reach, 'liar')} out of reach": count.out_of_reach,
        "a trip": bool(island.trips),
        "a dead section": any(one.dead for split in island.splits for one in split.sections),
        "passed a limit": island.harm.unsafe_rounds,
        "off the common share": any(one.off_share_hours for one in converters),
        "outside the assumptions": not all(left.thinned for left in island.assumptions_left),
    }
    worries = [words for words, shows in signs.items() if shows]
    if island.status == "broken":
        broken = [name for name, status in island.promises.items() if status == "broken"]
        return Badge("broken", f"broke {', '.join(broken)}", dots)
    if island.status == "inconclusive":
        words = ["inconclusive"] if damaged else ["inconclusive", *worries]
        return Badge("inconclusive", ", ".join(words), dots)
    isolated = [f"{counted(count.isolated, 'liar')} isolated"] if count.isolated else []
    if worries or isolated:
        return Badge("warned" if worries else "attacked", ", ".join(worries + isolated), dots)
    if faults := set().union(*kinds.values()):
        return Badge("faulted", ", ".join(sorted(faults)), dots)
    return Badge("calm", "undisturbed", dots)


def _dot(kinds: set[str]) -> str:
    return next((dot for do, dot in _DOTS.items() if do in kinds), "other" if kinds else "")
