"""A machine's part of a run, from the roll call to the last record. Every host does the same."""

import math
import shutil
import time
from contextlib import ExitStack, suppress
from itertools import count
from pathlib import Path
from threading import Event, Thread
from typing import TYPE_CHECKING

from gridsieve.engine.live import limits, news, pace
from gridsieve.engine.live.board import Board
from gridsieve.engine.live.briefs import Briefs
from gridsieve.engine.live.clock import boot_id
from gridsieve.engine.live.courier import Courier
from gridsieve.engine.live.crew import Crew
from gridsieve.engine.live.hosts import Hosts
from gridsieve.engine.live.lookout import Lookout
from gridsieve.engine.live.members import MOST_REHEARSALS, REHEARSED_ROUNDS, WARM_ROUNDS
from gridsieve.engine.live.panel import CALM_COST, COST, LATE, READY, SET, SPENT
from gridsieve.engine.live.part import Part, Saved, Terms, sync_disk
from gridsieve.engine.live.patience import Patience
from gridsieve.engine.live.protocol import Met
from gridsieve.engine.live.remote import Remotes
from gridsieve.engine.progress import Progress, Silent
from gridsieve.errors import InputError, SimulatorError
from gridsieve.scenario.model import Scenario

if TYPE_CHECKING:
    from gridsieve.engine.live.archive import Archive

TICK_S = 0.1
STALL_S = 0.5
SYNC_S = 1.0
FLUSH_S = 0.5
SETTLING_S = 0.3  # a row is written within this time of its round, or a round later, or never
_REHEARSAL_ROUND_S = 0.01
_REHEARSAL_MEMBER_S = 250e-6  # more than a member is likely to need in a round
_NETWORK_LEAD_S = 0.8  # for word of an agreed time to reach every host, through some loss


def run(
    scenario: Scenario,
    out: Path,
    *,
    slowdown: float | None = None,
    hosts: Hosts | None = None,
    progress: Progress | None = None,
) -> None:
    """Run this machine's part. On host 0, that fills ``out`` with the records of all.

    Ctrl-C and a ``SimulatorError`` end the run early, and are raised once the folder is readable.
    """
    Launcher(Part(scenario, out, hosts or Hosts(["127.0.0.1"]), slowdown), progress).run()


def _archive(part: Part) -> "Archive":
    # Only host 0 needs PyArrow and pandas, which would keep a rejoining guest away for longer.
    from gridsieve.engine.live.archive import Archive

    return Archive(part)


class Launcher:
    def __init__(self, part: Part, progress: Progress | None) -> None:
        self._part = part
        self._progress = progress or Silent()
        self._patience = Patience()
        self._peers = (Courier if part.hosts.is_guest else Board)(part, self._patience)
        self._clock = self._peers.clock
        self._remotes = Remotes(part)
        self._journal = news.journal(part.folder, part.host)
        self._crew: Crew | None = None
        self._archive: Archive | None = None
        self._failure: str | None = None
        self._shown: set[news.News] = set()
        self._stages = count()
        self._rejoining = False
        self._cpu_before = 0.0
        self._spent: dict[str, float] = {}  # CPU seconds, by nursery

    def run(self) -> None:
        part = self._part
        with self._patience.listening(), ExitStack() as exits:
            exits.enter_context(part.locked())
            saved = part.saved()
            exits.callback(self._remotes.close)
            exits.callback(self._peers.close)
            try:
                crew, terms = self._start(exits, saved)
            except (InputError, SimulatorError, KeyboardInterrupt) as error:
                if not self._rejoining:  # else only this attempt has failed, and not the run
                    self._give_up(error)
                raise
            self._finish(crew, self._watch(crew, terms))
        if self._failure is not None:
            raise SimulatorError(self._failure)
        if self._patience.interrupted:
            raise KeyboardInterrupt

    def _start(self, exits: ExitStack, saved: Saved | None) -> tuple[Crew, Terms]:
        """Start every process, and set the clock going. A rejoining host finds it going."""
        part, peers = self._part, self._peers
        self._rejoining = saved is not None
        nonce, terms = peers.join(saved)
        self._rejoining = rejoining = terms is not None
        part.check_limits(rejoining)
        self._remotes.start()
        if not rejoining:
            self._patience.meanwhile = self._look_around
        sockets = part.bind(exits, terms.ports[part.host] if terms else None)
        ports = terms.ports if terms else self._swap_ports([s.getsockname()[1] for s in sockets])
        briefs = Briefs(part, nonce, ports)
        crew = self._crew = Crew(part, briefs, sockets, self._absence() if rejoining else None)
        exits.callback(crew.close)
        if part.host == 0:
            self._archive = _archive(part)
            self._archive.manifest.save(part.out)
            briefs.public_keys().save(part.out)
        if terms is None:
            terms = Terms(nonce, ports, *self._prepare(crew))

        self._cpu_before = time.process_time()
        crew.start(terms.epoch - self._clock.offset, part.period(terms.slowdown))
        if not (rejoining and part.host == 0):
            peers.begin(terms)
        started_unix = saved.started_unix if saved else self._clock.unix(terms.epoch)
        if not part.alone:
            ended = Event()
            exits.callback(ended.set)
            kept = Saved(part.digest, terms, boot_id(), self._clock.offset, started_unix)
            Thread(target=self._keep_safe, args=(kept, ended), daemon=True).start()
        if self._archive is not None:
            self._archive.manifest.slowdown = terms.slowdown
            self._archive.manifest.started_unix = started_unix
            self._archive.manifest.save(part.out)
        self._progress.started(sum(map(len, part.nodes)), terms.slowdown)
        return crew, terms

    def _look_around(self) -> None:
        """Until round 0, any death ends the run."""
        for item in self._crew.listen(0.0) if self._crew else []:
            if isinstance(item, news.Failed):
                raise SimulatorError(item.text)
        self._remotes.check()

    def _swap_ports(self, mine: list[int]) -> list[list[int]]:
        met = self._meet(list(map(float, mine)))
        ports = [list(map(int, row)) for row in met.values]
        if ports[self._part.host] != mine or list(map(len, ports)) != self._part.layout.members:
            raise SimulatorError("a host was started twice during the roll call; start all again")
        return ports

    def _prepare(self, crew: Crew) -> tuple[float, float]:
        """The slowdown that every host can hold, and the time of round 0.

        A cold machine is slow at first. So a rehearsal that speaks against real time is repeated,
        and once more if that helped.
        """
        part = self._part
        self._call_roll(crew, READY)
        wanted = part.layout.members[part.host] * _REHEARSAL_MEMBER_S / limits.cores()
        period, moment = self._agree(max(_REHEARSAL_ROUND_S, wanted))
        lead = 0.05 + 2 * period + (_NETWORK_LEAD_S if part.networked else 0.0)
        slowdown = math.inf
        for take in range(MOST_REHEARSALS):
            least, before = self._rehearse(crew, take, moment + lead, period), slowdown
            slowdown, moment = self._agree(part.slowdown or least)
            if part.slowdown or slowdown == 1 or slowdown > 0.8 * before:
                break
        if slowdown < least:
            self._progress.note(f"this machine may miss rounds: it needs --slowdown {least:g}")
        crew.get_set()
        self._call_roll(crew, SET)
        return slowdown, self._meet([]).time + lead + part.period(slowdown) / 2

    def _rehearse(self, crew: Crew, take: int, start: float, period: float) -> float:
        """The least slowdown for this machine."""
        crew.rehearse(take, start - self._clock.offset, period)
        self._wait_until(start + (WARM_ROUNDS + 0.5) * period)
        meter = pace.Meter()
        self._wait_until(start + (REHEARSED_ROUNDS + 0.5) * period)
        meter.stop()
        self._call_roll(crew, READY + take + 1)
        spent, mean, calm = (sum(crew.column(cell)) for cell in (SPENT, COST, CALM_COST))
        rehearsal = pace.Rehearsal(spent, mean, calm, crew.column(LATE))
        scenario = self._part.scenario
        return pace.least_slowdown(
            rehearsal, meter, limits.cores(), scenario.round_ms, scenario.rounds
        )

    def _wait_until(self, moment: float) -> None:
        self._patience.until(lambda: self._clock.now() > moment, moment - self._clock.now())

    def _meet(self, values: list[float]) -> Met:
        return self._peers.meet(next(self._stages), values)

    def _agree(self, value: float) -> tuple[float, float]:
        """The greatest of the hosts' values, and when the last one came."""
        met = self._meet([value])
        return max(values[0] for values in met.values), met.time

    def _call_roll(self, crew: Crew, stage: float) -> None:
        wait_s = self._part.hosts.wait_s
        if not self._patience.until(lambda: not crew.missing(stage), wait_s):
            missing = crew.missing(stage)
            more = f" and {len(missing) - 20} more" if len(missing) > 20 else ""
            names = ", ".join(missing[:20]) + more
            raise SimulatorError(f"roll call: no answer from {names} in {wait_s:.0f} s")

    def _absence(self) -> news.Absent:
        """From the last sign of this host's earlier life. Its nursery will say until when."""
        alive = [item.round for item in news.read(self._journal) if isinstance(item, news.Spent)]
        return news.Absent(self._part.host, max(alive, default=0), None, "restarted")

    def _keep_safe(self, saved: Saved, ended: Event) -> None:
        """Bound what a power loss takes of the logs. A slow disk holds up only this thread."""
        with suppress(OSError):
            self._part.save(saved)
            sync_disk(self._part.folder)
            while not ended.wait(SYNC_S):
                sync_disk(self._part.folder)

    def _give_up(self, error: BaseException) -> None:
        """There will be no round 0. Tell the other hosts, and leave a folder that says why."""
        interrupted = isinstance(error, KeyboardInterrupt)
        if self._crew is not None:
            self._crew.dismiss()
        self._peers.abandon("it was interrupted" if interrupted else str(error))
        if self._part.hosts.is_guest:
            shutil.rmtree(self._part.folder, ignore_errors=True)
        elif self._archive is not None or not isinstance(error, InputError):
            archive = self._archive or _archive(self._part)
            archive.close(0, interrupted, [] if interrupted else [str(error)])

    def _watch(self, crew: Crew, terms: Terms) -> int:
        """Follow the run to its end, or until something stops it. Returns the rounds run."""
        part, rounds = self._part, self._part.scenario.rounds
        margin = 2 + math.ceil(SETTLING_S / part.period(terms.slowdown))
        left_s, lookout = TICK_S, Lookout()
        recorded, moved, accounted = 0, time.monotonic(), terms.epoch
        on_disk, flushed = 0, moved
        while True:
            before = self._clock.now()
            heard = crew.listen(min(TICK_S, max(left_s, 0.01)))
            now = self._clock.now()
            if not part.alone:
                crew.set_epoch(terms.epoch - self._clock.offset)
            round = max(0, min(math.ceil(crew.dial.position()), rounds))
            left_s = crew.dial.due(rounds + 1) + 0.05 - time.monotonic()
            if now > before + TICK_S + STALL_S and not part.alone:
                heard.append(news.Absent(part.host, part.round_at(terms, before), round, "stalled"))
                self._peers.excuse()
            crew.dial.set_crowded(lookout.crowded())
            plants = crew.plant_rounds()
            if plants != recorded:
                recorded, moved = plants or 0, time.monotonic()
            reached = round if plants is None else min(round, plants)
            if time.monotonic() > flushed + FLUSH_S:
                heard += crew.flush()
                on_disk, flushed = max(0, reached - margin), time.monotonic()
            settled, of_others = self._peers.poll(on_disk)
            self._record(heard + of_others)
            if now > accounted + SYNC_S:
                accounted = now
                self._account(round)
            self._progress.advanced(reached)
            if self._archive is not None:
                self._archive.advance(settled)
            self._remotes.revive()
            if left_s < 0 and reached == rounds:
                return rounds
            if left_s < 0 and time.monotonic() > moved + part.hosts.wait_s:
                self._record([news.Failed(f"a plant stopped after {reached} rounds", True)])
            if self._failure or self._patience.interrupted or self._peers.stop:
                return min(reached, max(0, round - 1))  # a later phase has not run the newest

    def _record(self, items: list[news.News]) -> None:
        """Show the news, and add it to this host's journal."""
        kept = []
        for item in items:
            if isinstance(item, news.Spent):
                self._spent[item.by] = item.seconds
                continue
            if isinstance(item, news.Failed) and item.fatal:
                if self._failure is not None:
                    continue  # every controller of a broken plug-in says the same
                self._failure = item.text
            elif not isinstance(item, news.Applied | news.Lapse) and item not in self._shown:
                self._shown.add(item)
                self._show(item)
            kept.append(news.line(item))
        if kept:
            news.append(self._journal, b"".join(kept))

    def _account(self, round: int) -> None:
        seconds = sum(self._spent.values()) + time.process_time() - self._cpu_before
        news.append(self._journal, news.line(news.Spent(self._part.life, seconds, round)))

    def _show(self, item: news.News) -> None:
        if isinstance(item, news.Isolated):
            self._progress.isolated(item.round, item.observer, item.subject, item.reason)
        elif isinstance(item, news.Failed):
            self._progress.note(item.text)
        elif isinstance(item, news.Paced):
            assert self._archive is not None
            self._progress.note(self._archive.change_pace(item))
        elif isinstance(item, news.Absent):
            span = "since round" if item.until is None else "from round"
            span += f" {item.round}" + ("" if item.until is None else f" to {item.until}")
            self._progress.note(f"{self._part.hosts.label(item.host)}: {item.cause} {span}")

    def _finish(self, crew: Crew, rounds_run: int) -> None:
        early = rounds_run < self._part.scenario.rounds
        if self._archive is not None:
            self._peers.stop = early
        last = crew.dismiss()
        if self._patience.interrupted:  # the same signal may have reached the members
            last = [item for item in last if not isinstance(item, news.Failed)]
        self._record(last + crew.flush())
        self._account(rounds_run)
        self._peers.finish(early, self._failure)
        if self._archive is not None:
            self._record(self._peers.poll(0)[1])
            self._archive.close(rounds_run, early and self._failure is None, [])
        elif isinstance(self._peers, Courier) and self._peers.handed_over:
            shutil.rmtree(self._part.folder, ignore_errors=True)
