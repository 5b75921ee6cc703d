"""What the caller of a live run asks of its judging, and what it gets."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING

from gridsieve.records.info import saved_info
from gridsieve.runfolder import manifest
from gridsieve.system.version import build

if TYPE_CHECKING:
    from gridsieve.gathering.conclusion import Conclusion
    from gridsieve.judge.verdict import Verdict


@dataclass
class Verdicts:
    workers: int | None = None
    fail_fast: bool = False  # end the run at the first broken promise
    tell: Callable[[Verdict], None] = lambda _: None  # is called before the tables are made
    islands: list[str] | None = None  # whose long tables to make; by default all, if they fit
    announced: set[tuple[str, str]] = field(default_factory=set)  # each break's island and promise
    has_timed_out: bool = False  # the caller's interrupt is meant for the whole run
    conclusion: Conclusion | None = None
    sealed: bool = False  # the folder was finished from that conclusion
    stood_in: Path | None = None  # the run folder, if this host has taken the place of host 0
    is_unsaved: bool = False  # it was to stand in, and another command holds that folder

    def on(self, folder: Path) -> Verdict | None:
        """The verdict that the hosts gave, if it is the one on the finished folder."""
        from gridsieve.judge import outside

        if outside.stored(folder):  # no host knew of those
            return None
        if (info := saved_info(folder)) and info.absent and not manifest.problems(folder):
            from gridsieve.gathering import absent

            given = absent.verdict(folder)
            is_todays = info.mark is not None and info.mark.version == build()
            return given if is_todays or self._bears_out(folder, given, info.absent) else None
        found = self.conclusion
        return found.verdict if found and found.stands(folder) else None

    def _bears_out(self, folder: Path, given: Verdict, absent: list[str]) -> bool:
        """Whether today's rules say the same as another release's, of the islands that are here."""
        from gridsieve.judge import judge

        def breaks(verdict: Verdict) -> set[tuple[str, str]]:
            here = (one for one in verdict.islands if one.name not in absent)
            return {(i.name, p) for i in here for p, word in i.promises.items() if word == "broken"}

        if len(absent) == len(given.islands):
            return True
        today = judge(folder, workers=self.workers)
        has_doubts = len(today.inconclusive) > 1  # one reason names the absent islands
        return breaks(today) == breaks(given) and bool(given.inconclusive or not has_doubts)
