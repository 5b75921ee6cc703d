"""The verdict's main figures, worked out once for the terminal, the report and the live page."""

from typing import NamedTuple

from gridsieve.judge import words
from gridsieve.judge.verdict import (
    Balance,
    ConverterEnergy,
    Incident,
    IslandVerdict,
    Liar,
    Margin,
    Verdict,
)
from gridsieve.tools.grammar import counted


class LiarCount(NamedTuple):
    """A liar is a node, however often it was hijacked."""

    liars: int
    uncaught: int  # in some hijack, an honest neighbor in reach never isolated it
    out_of_reach: int  # no honest neighbor was ever connected to it
    hijacks: int

    @property
    def isolated(self) -> int:
        return self.liars - self.uncaught - self.out_of_reach

    @property
    def in_hijacks(self) -> str:
        """What to add to a count of liars, if some were hijacked more than once."""
        return f" (in {self.hijacks:,} hijacks)" if self.hijacks > self.liars else ""

    @property
    def words(self) -> str:
        unreached = f" and {self.out_of_reach} out of reach" if self.out_of_reach else ""
        again = f" They lied in {self.hijacks:,} hijacks." if self.in_hijacks else ""
        return f"Liars: {self.liars}, of which {self.uncaught} not isolated{unreached}.{again}"


def count_liars(hijacks: list[Liar], verdict: Verdict | IslandVerdict) -> LiarCount:
    """Of a fleet or of an island, given its part of ``Verdict.liars``."""
    nodes = {one.node for one in hijacks}
    reached = {one.node for one in hijacks if one.neighbors}
    return LiarCount(len(nodes), verdict.uncaught or 0, len(nodes - reached), len(hijacks))


def marks(verdict: Verdict) -> list[str]:
    """What became of the liars, and the mistakes. Nothing, if no marks could be read."""
    if verdict.false_isolations is None:
        return []
    return [
        count_liars(verdict.liars, verdict).words,
        f"False isolations: {verdict.false_isolations}.",
        f"False alarms: {verdict.false_alarms}.",
    ]


def gravest_hijacks(verdict: Verdict) -> list[Liar]:
    """Those that were not isolated come first, and then those that took longest."""
    return sorted(
        verdict.liars, key=lambda one: (one.fate == "isolated", -(one.rounds_to_isolation or 0))
    )


def gravest_incidents(verdict: Verdict) -> list[Incident]:
    """Within a kind, by how far each passed its limit, times how long."""

    def rank(one: Incident) -> tuple[bool, bool, float]:
        return not one.breaks, bool(one.cause), -abs(one.worst - one.limit) * one.seconds

    return sorted(verdict.incidents, key=rank)


def rounds_covered(promise: str, margin: Margin) -> str:
    """Which rounds a margin is taken from, if these are fewer than a reader would suppose."""
    if margin.unit != "pu":
        return ""
    return {
        "agreement": "in the quiet round nearest its limit",
        "safe": "in quiet rounds with steady loads",
    }.get(promise, "")


def left_out(verdict: Verdict) -> str:
    """What the extremes and the energies lack, in words. Empty if they cover the whole run."""
    gaps = [
        left
        for island in verdict.islands
        for left in island.assumptions_left
        if left.assumption == "plant_rows"
    ]
    parts = []
    if any(gap.thinned for gap in gaps):
        parts.append("the rounds that were thinned for the budget of disk")
    if verdict.hosts_lost or not all(gap.thinned for gap in gaps):
        parts.append("the rounds that a plant did not run or record")
    if any(not one.tripped for _, one in verdict.dead_sections()):
        parts.append("the voltages of dead sections")
    if verdict.islands_not_run:
        parts.append(f"{counted(len(verdict.islands_not_run), 'island')} that never ran")
    return ", and ".join(parts)


def blackout(verdict: Verdict) -> str:
    """What a headline must add if relays tripped or a section was dead, whatever the promises."""
    cut_out = len({one.bus for one in verdict.trips if one.is_cut_out})
    tripped = sum(not one.is_cut_out for one in verdict.trips)
    trips = f". {counted(cut_out, 'converter')} cut out" if cut_out else ""
    trips += f". {counted(tripped, 'trip')} on overcurrent" if tripped else ""
    if not (dead := verdict.dead_sections()):
        return trips
    sections = list(dict.fromkeys(words.section(one) for _, one in dead))
    others = f" ({counted(len(sections) - 1, 'other section')} too)" if sections[1:] else ""
    unserved = words.kwh(sum(one.unserved_kwh for _, one in dead))
    return f"{trips}. Dead: {sections[0]}{others}, with {unserved} not served"


def headline(verdict: Verdict) -> str:
    return _outcome(verdict) + blackout(verdict)


def _outcome(verdict: Verdict) -> str:
    broken = [name for name, status in verdict.promises.items() if status == "broken"]
    held = list(verdict.promises.values()).count("held")
    if broken:
        return f"{counted(len(broken), 'promise')} broken: {', '.join(broken)}"
    if verdict.status == "inconclusive":
        return "Inconclusive: the records cannot settle it"
    if verdict.gate and verdict.gate.status != "passed":
        gate = "failed" if verdict.gate.status == "failed" else "is inconclusive"
        return f"The gate {gate}, though no promise broke"
    if held == len(verdict.promises):
        return "All seven promises held"
    return f"No promise broke: {held} held, {len(verdict.promises) - held} not put to the test"


def tone(verdict: Verdict) -> str:
    """The headline's color, as a status. It is green only if the run exits with 0."""
    return {0: verdict.status, 3: "inconclusive"}.get(verdict.exit_code, "broken")


def off_the_share(verdict: Verdict) -> list[tuple[str, ConverterEnergy]]:
    """The converters that stayed off the common share at no limit, by the most energy."""
    found = [
        one for each in verdict.islands if each.energy for one in each.energy.converters.items()
    ]
    off = [one for one in found if one[1].off_share_hours]
    return sorted(off, key=lambda one: -abs(one[1].off_share_kwh))


def balance(found: Balance) -> dict[str, dict[str, float]]:
    """What came in and what went out, by its name, wherever there was any."""
    sides = {
        "In": {
            "PV available": found.pv_available,
            "other generation": found.generated,
            "imported or from gensets": found.imported,
            "drawn from batteries": found.discharged,
            "drawn from capacitors": max(-found.capacitors, 0.0),
        },
        "Out": {
            "served": found.served,
            "PV curtailed": found.pv_curtailed,
            "exported": found.exported,
            "stored in batteries": found.charged,
            "stored in capacitors": max(found.capacitors, 0.0),
            "lost in batteries": found.battery_losses,
            "lost in lines": found.line_losses,
            "unaccounted": found.unaccounted,
        },
    }
    return {side: {name: kwh for name, kwh in own.items() if kwh} for side, own in sides.items()}


def unserved_kwh(verdict: Verdict) -> float:
    return sum(sum(one.energy.unserved_kwh.values()) for one in verdict.islands if one.energy)
