"""The overview: how much trouble each island is in, in a word and in a line."""

from typing import NamedTuple

from gridsieve.judge.verdict import IslandVerdict
from gridsieve.runfolder.archive import Hit
from gridsieve.tools.report.thinning import CAUSES

# From the most trouble to the least.
TONES = {
    "broken": "with a broken promise",
    "warned": "worth a look",
    "inconclusive": "inconclusive",
    "attacked": "attacked, liars isolated",
    "faulted": "rode out faults",
    "calm": "undisturbed",
}


class Standing(NamedTuple):
    tone: str
    words: str
    marks: dict[str, str]  # the gravest kind of event that hit each bus

    @property
    def rank(self) -> int:
        return list(TONES).index(self.tone)


def standing(island: IslandVerdict, hits: dict[str, list[Hit]]) -> Standing:
    marks = {
        name.partition("/")[2]: max(causes, key=CAUSES.index)
        for name, own in hits.items()
        if (causes := [hit.do for hit in own if hit.do in CAUSES])
    }
    worries = [
        *[counted(island.false_isolations, "false isolation")] * (island.false_isolations > 0),
        *[f"{counted(island.uncaught, 'liar')} not isolated"] * (island.uncaught > 0),
        *["outside the assumptions"] * bool(island.assumptions_left),
    ]
    if island.status == "broken":
        broken = [name for name, status in island.promises.items() if status == "broken"]
        return Standing("broken", f"broke {', '.join(broken)}", marks)
    if island.status == "inconclusive":
        return Standing("inconclusive", ", ".join(["inconclusive", *worries]), marks)
    if worries:
        return Standing("warned", ", ".join(worries), marks)
    if island.liars:
        return Standing("attacked", f"{counted(island.liars, 'liar')} isolated", marks)
    if marks:
        return Standing("faulted", ", ".join(sorted(set(marks.values()))), marks)
    return Standing("calm", "undisturbed", marks)


def counted(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"
