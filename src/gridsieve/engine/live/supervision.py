"""What a launcher does while rounds run: it logs them, shows news, and looks for the end."""

import math
import time
from collections.abc import Iterable
from contextlib import suppress
from itertools import groupby
from operator import attrgetter

from gridsieve.engine.live.bulletin import Bulletin, carried_out
from gridsieve.engine.live.dispatcher import Dispatcher, Running
from gridsieve.engine.live.embargo import Embargo
from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.judging import LocalJudge
from gridsieve.engine.live.lag import Laggards, LagWatch
from gridsieve.engine.live.part import Part
from gridsieve.engine.live.peers import Peers
from gridsieve.engine.live.processes.clock import PLANT_LEAD
from gridsieve.engine.live.processes.status import PID
from gridsieve.engine.live.recorder import SEGMENT_S, Recorder, read_stores
from gridsieve.engine.live.startup import Startup
from gridsieve.engine.progress import Detached
from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import InputError, SimulatorError
from gridsieve.gathering import sources
from gridsieve.gathering.conclusion import Conclusion
from gridsieve.gathering.history import History
from gridsieve.gathering.outlines import lacking
from gridsieve.records import log
from gridsieve.records.info import LAST_MOMENTS_S
from gridsieve.records.observations import (
    Behind,
    Broken,
    Failed,
    Heard,
    Isolated,
    Killed,
    Marked,
    Mishap,
    Note,
    Observation,
    Overrun,
    Retold,
    SlowCode,
    Thinned,
    Unfinished,
)
from gridsieve.records.orders import End
from gridsieve.records.segment import to_spans
from gridsieve.system.interrupts import Interrupts

TICK_S = 0.05
_LOOK_S = 0.005
_ENDING_S = 1.0  # for each last round of a run that is cut short


class Supervision:
    def __init__(
        self,
        part: Part,
        peers: Peers,
        held: HostLog,
        dispatcher: Dispatcher,
        progress: Detached,
        interrupts: Interrupts,
        judge: LocalJudge,
        verdicts: Verdicts,
    ) -> None:
        self._judge, self._fail_fast = judge, verdicts.fail_fast
        self._broken = verdicts.announced
        self._part, self._peers, self._held = part, peers, held
        self._dispatcher, self._progress, self._interrupts = dispatcher, progress, interrupts
        self._nodes = part.own_nodes()
        self.failure: str | None = None
        self._bulletin = Bulletin(
            part.scenario, part.host, part.layout.islands_on(part.host), self._nodes
        )
        self._superseded = False
        self._shown: set[str] = set()
        self._unshared: list[Observation] = []
        self._embargo = Embargo()
        self._after_the_stop: list[tuple[str, Observation]] = []  # each with its island
        self._to_thin: list[Thinned] = []  # once the backup has those rounds
        self._told: set[int] = set()  # the hashes of what is not to be told again
        self._cut_due = math.inf  # when the log's next segment is
        self._tells_of_all = part.host == 0 and not part.alone
        self._injections = 0  # that have been shown
        self._lag = LagWatch(part.period())
        self._laggards = Laggards(part.names, part.layout.cell, part.period())
        self._lag_words = ""  # as they were last shown
        self._slowest = 0  # the rounds that every cell has done, as far as is known here
        self._sound = 0  # the rounds that are known to have been run before any failure

    def recall(self) -> None:
        """The news of this host's earlier starts, which host 0 may never have heard of."""
        if self._part.alone:  # it has shown all of that itself
            return
        entries, own = log.index([self._part.folder]), self._held.of_host(self._part.host)
        lives = [list(keys) for _, keys in groupby(own, attrgetter("incarnation"))]
        cuts = [*(keys[0].incarnation for keys in lives), math.inf]
        for keys, cut in zip(lives, cuts[1:], strict=True):
            seen = (one for key in keys for one in entries[key].outline().observations)
            news = [one for one in seen if isinstance(one, Retold) and one.round < cut]
            self._embargo.recall(keys[-1], news)
            if self._part.host:  # its own feed may have them
                self._told.update(map(hash, news))

    def record(self, running: Running, startup: Startup) -> bool:
        """Log the run to its end. Returns whether it goes on without this host."""
        part, (_, group, recorder) = self._part, running
        self._lag = startup.lag
        if group.clock.first:
            restart = Mishap(group.clock.first, part.host, "restart")
            self._unshared += self._logged(recorder, [restart])
        try:
            self._watch(running, startup)
            startup.advise(math.inf)
        except (SimulatorError, OSError) as error:
            self._fail(recorder, str(error))
        end = self._end(group)
        early = end is None
        if early and self.failure is not None and not self._superseded:
            self._dispatcher.stop("interrupted", f"{self._label()}{self.failure}", self._sound)
        if early:
            self._dispatcher.is_cut_short = True
            self._cut_short(group)
        self._dispatcher.detach()
        rounds = min(max(group.furthest(), group.clock.first), group.clock.end)
        self._mark_lag(running)
        group.end()
        try:
            self._look(running)
        except OSError as error:  # the last segment is served from memory, whatever the disk does
            self._fail(recorder, str(error))
        if (stop := self._dispatcher.book.stop) and stop.failure and self.failure is None:
            recorder.fail(stop.failure, stop.failed_round)  # that host's own log may be lost
        self._take(running, rounds)
        if end not in (None, "finished"):
            self._dispatcher.log_stop(recorder)
        last = recorder.close(rounds, end or "interrupted", read_stores(part.folder, self._nodes))
        self._unshared = self._embargo.hold(self._unshared)
        self._embargo.logged(last, math.inf)
        deadline = time.monotonic() + LAST_MOMENTS_S
        while self._embargo and not self._peers.backup_has(last) and time.monotonic() < deadline:
            time.sleep(_LOOK_S)
        self.share_the_rest()
        if part.host == 0 and not early:
            self.await_others(rounds)
        return early and (self.failure is None or self._superseded)

    def share_the_rest(self, taken: bool = False) -> None:
        """After the last segment, when no error of the disk can be logged any more.

        A log that was ``taken`` for the verdict needs no backup. The log of a host that was
        replaced counts for nothing.
        """
        is_free = taken and not self._superseded
        with suppress(OSError):
            shown, self._unshared = self._unshared, []
            shown += self._embargo.release(lambda key: is_free or self._peers.backup_has(key))
            self._share(shown)

    def tell_unconfirmed(self) -> None:
        """Nobody has taken the log, so the verdict may lack what is still held back."""
        self.share_the_rest()
        for note in [] if self._superseded else self._embargo.give_up():
            self._show(note)

    def _cut_short(self, group: ProcessGroup) -> None:
        """All islands end in the round that the furthest is in."""
        front = group.clock.front()
        if self._interrupts.has_notice():  # a resume follows any round that a plant has begun
            front += PLANT_LEAD
        group.clock.set_end(min(group.clock.end, math.ceil(max(front, 0))))
        done, deadline = None, math.inf
        while self._end(group) is None and time.monotonic() < deadline:
            if (slowest := group.slowest()) != done:
                done, deadline = slowest, time.monotonic() + _ENDING_S
            time.sleep(_LOOK_S)

    def _take(self, running: Running, rounds: int) -> None:
        _, group, recorder = running
        self._unshared += self._logged(recorder, self._bulletin.due(rounds, group.clock.first))
        self._unshared += self._logged(recorder, self._bulletin.marks(recorder.take(group)))
        recorder.add(*(losses := group.local_losses.add(group.spool.take_receipts())))
        self._unshared += self._logged(recorder, self._bulletin.faults([*losses]))

    def _logged(self, recorder: Recorder, news: Iterable[Retold]) -> list[Retold]:
        news = list(news)
        if not self._part.alone:
            recorder.add(*news)
        return news

    def _watch(self, running: Running, startup: Startup) -> None:
        """Until the run's end, or until something ends this host's part of it."""
        part, (_, group, recorder) = self._part, running
        done, now, overdue_s = 0, time.monotonic(), 0.0
        self._cut_due, pids = now + SEGMENT_S, list[float]()
        may_hang = any(island.plant for island in part.scenario.islands)
        while self.failure is None and self._end(group) is None:
            time.sleep(max(0.0, min(TICK_S, self._cut_due - time.monotonic())))
            looked, now, slowest = now, time.monotonic(), group.slowest()
            due = done + 1 if may_hang else int(group.clock.end)
            self._dispatcher.end_with_mates(group.mates_end())
            self._lag.blame(laggard := group.laggard())
            before, pids = pids, group.pages.column(PID)  # a round may wait for many restarts
            # Another host that lags watches its own plants.
            if slowest != done or pids != before or laggard is not None:
                done, overdue_s = slowest, 0.0
            elif part.waits or group.clock.position() > due:
                overdue_s += min(now - looked, SEGMENT_S)  # a freeze stops the launcher too
            rounds = min(done, math.floor(group.clock.position()) - 1)
            rounds = min(max(rounds, group.clock.first), group.clock.end)
            if now >= self._cut_due:
                self._cut_due = max(self._cut_due + SEGMENT_S, now)
                self._take(running, rounds)
                self._look(running)
                self._mark_lag(running)
                self._embargo.logged(recorder.cut(rounds), rounds)
            else:
                self._look(running)
            if self.failure is None:
                self._sound = rounds
            self._show_progress(rounds)
            startup.advise(rounds)
            if error := self._held.error or self._dispatcher.error:
                raise error
            if failure := group.failure():
                raise SimulatorError(failure)
            if overdue_s > min(part.wait_s, part.overdue_s):
                done, name = group.hung()
                raise SimulatorError(f"{name} stopped after {done} rounds")
            if self._interrupts.interrupted:
                if part.alone or part.host != 0:
                    return
                self._interrupt()

    def await_others(self, rounds: int) -> None:
        """Go on showing the run, for as long as a cell that is behind is heard of."""
        part = self._part
        heard = dict.fromkeys(range(1, len(part.names)) if part.waits else [], -math.inf)
        while heard:
            told, now = self._peers.rounds(set(heard)), time.monotonic()
            heard |= {host: now if round < math.inf else -math.inf for host, round in told.items()}
            is_ending = self._interrupts.interrupted or self._dispatcher.book.stop
            patience_s = 0.0 if is_ending else part.wait_s
            heard = {host: at for host, at in heard.items() if now <= at + patience_s}
            if heard:
                if self._interrupts.interrupted:
                    return self._interrupt()
                self._peers.listen()
                self._share(self._embargo.release(self._peers.backup_has))
                self._show_progress(rounds)
                time.sleep(SEGMENT_S if self._laggards.current(now) else TICK_S)

    def _interrupt(self) -> None:
        self._dispatcher.stop("asked" if self._part.scenario.open_ended else "interrupted")

    def _show_progress(self, rounds: int) -> None:
        now, laggards = time.monotonic(), self._laggards
        if text := laggards.note(now):
            self._progress.note(text)
        if (words := laggards.words(now)) != self._lag_words:
            self._lag_words = words
            self._progress.lagging(words)
        others = (one.round for one in laggards.current(now) if one.host != self._part.host)
        self._slowest = max(self._slowest, min([rounds, *others]))
        self._progress.advanced(self._slowest)

    def _mark_lag(self, running: Running) -> None:
        clock = running.group.clock
        if self._part.waits:
            elapsed_s = time.monotonic() - clock.epoch  # first, or a freeze here would pass for lag
            for pace in self._lag.marks(clock.position(), elapsed_s, float(clock.end), clock.floor):
                running.recorder.add_pace(pace)
            if behind := self._lag.behind():
                running.recorder.add(behind)
                self._unshared.append(behind)
            if running.group.balancer:
                running.group.balancer.look(behind is not None)

    def _end(self, group: ProcessGroup) -> End | None:
        """How the run has ended, if every worker has had time for its last round."""
        clock, stop = group.clock, self._dispatcher.book.stop
        over_at = float(clock.end + 1) + TICK_S / clock.period
        if clock.first >= clock.end:  # it has rejoined too late, so no round moves its time on
            over_at = float(clock.end - 1)
        if clock.position() < over_at or max(group.slowest(), clock.first) < clock.end:
            return None
        return "finished" if stop is None or clock.end == self._part.scenario.rounds else stop.end

    def _look(self, running: Running) -> None:
        """Log what the processes have observed, and show what the user should know."""
        recorder = running.recorder
        shown, self._unshared = self._unshared, []
        observed = running.group.spool.take_observations()
        shown += self._logged(recorder, self._bulletin.faults(observed))
        for seen in (*observed, *self._peers.successor(), *self._judge.news()):
            match seen:
                case Failed(superseded=True):
                    self.failure, self._superseded = seen.text, True
                case Failed():
                    self._fail(recorder, seen.text)
                case SlowCode(awaited=False):
                    recorder.add(seen)
                    shown.append(Note(seen.round, f"round {seen.round}: {seen.words()}"))
                case Overrun():
                    recorder.add(seen)
                    self._lag.charge(seen)
                case Killed() if not self._interrupts.interrupted:  # else it was the same signal
                    recorder.add(seen)
                    text = f"round {seen.round}: {seen.node} was killed, and stays down"
                    shown.append(Note(seen.round, text))
                case Unfinished():  # else a host that failed would hide a hang for that much longer
                    recorder.add(seen)
                    self._lag.awaits(seen.node)
                    self._cut_due = time.monotonic()
                case Heard():
                    recorder.add(seen)
                    self._dispatcher.heard_round = max(self._dispatcher.heard_round, seen.round - 1)
                case Thinned():
                    self._to_thin.append(seen)
                case Note() | Broken() | Isolated():
                    recorder.add(seen)
                    shown.append(seen)
                case _:
                    recorder.add(seen)
        if self._to_thin and self._peers.is_backed_up():
            recorder.add(*self._to_thin)
            self._to_thin = []
        if not self._part.alone:
            shown = self._embargo.hold(shown)
        shown += self._embargo.release(self._peers.backup_has)
        recorder.backed_up = self._embargo.released
        self._share(shown)

    def _share(self, shown: list[Observation]) -> None:
        for injected in self._dispatcher.book.ready[self._injections :]:
            self._injections += 1
            if not self._dispatcher.is_missed(injected.event, self._sound):
                self._bulletin.plan([injected.event])
                self._progress.injected(injected.event)
        news = []
        for seen in shown + self._peers.exchange(shown):
            if (island := _island(seen)) and self._dispatcher.is_after_the_stop(seen.round, island):
                self._after_the_stop.append((island, seen))
            else:
                news.append(seen)
        self._tell(news)
        is_broken = self._broken or self._embargo.has_held_a_break
        if is_broken and self._fail_fast and self._dispatcher.book.stop is None:
            self._progress.note("--fail-fast ends the run")
            self._dispatcher.stop("interrupted")

    def tell_what_counts(self, found: Conclusion) -> None:
        """Only all the logs say where a stop has ended a cell, and what a host still holds back."""
        if self._tells_of_all:
            self._tell_logged(found.course.history)
            hits = (hit for result in found.results for hit in result.measured.hits)
            self._tell([*carried_out(found.course.scenario, found.info, hits)])
        run, held = found.info, self._after_the_stop
        ends = run.island_rounds
        self._tell([seen for island, seen in held if seen.round < ends.get(island, run.rounds_run)])
        self._progress.wait()

    def tell_late_logs(self, found: Conclusion) -> None:
        """A host that was given up may still send its log, while the others' are collected."""
        if self._tells_of_all and lacking(to_spans(self._held.keys), found.sources.outlines.spans):
            with suppress(InputError, OSError):  # the gathering tells of that
                self._tell_logged(sources.find(self._part.folder, [])[0].history)

    def _tell_logged(self, history: History) -> None:
        lives = history.incarnations.values()
        seen = (one for life in lives for one in life.observations if isinstance(one, Retold))
        self._tell(sorted(seen, key=attrgetter("round")))

    def _tell(self, news: list[Observation]) -> None:
        news = [one for one in news if not (isinstance(one, Retold) and hash(one) in self._told)]
        if self._tells_of_all:
            self._told.update(hash(one) for one in news if isinstance(one, Retold))
        self._progress.news(news)
        for seen in news:
            self._show(seen)

    def _show(self, seen: Observation) -> None:
        if isinstance(seen, Isolated):
            self._progress.isolated(seen.round, seen.node, seen.subject, seen.reason)
        elif isinstance(seen, Behind):
            self._laggards.add(seen, time.monotonic())
        elif isinstance(seen, Broken) and (seen.island, seen.promise) not in self._broken:
            self._broken.add((seen.island, seen.promise))
            self._progress.broken(seen.round, seen.island, seen.node, seen.promise, seen.words)
        elif isinstance(seen, Note) and seen.text not in self._shown:
            self._shown.add(seen.text)
            self._progress.note(seen.text)

    def _fail(self, recorder: Recorder, text: str) -> None:
        if self.failure is None:  # every controller of a broken plug-in says the same
            self.failure = text
            recorder.fail(f"{self._label()}{text}", self._sound)

    def _label(self) -> str:
        part = self._part
        return "" if part.alone else f"host {part.host} ({part.names[part.host]}): "


def _island(seen: Observation) -> str:
    """Empty for news that no verdict has."""
    if isinstance(seen, Isolated | Marked | Mishap):
        return (seen.node or "").partition("/")[0]
    return seen.island if isinstance(seen, Broken) else ""
