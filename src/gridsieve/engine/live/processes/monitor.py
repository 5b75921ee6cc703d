"""The one worker of a host that looks after the others. It never touches the disk.

It keeps the shared clock, exchanges heartbeats, and logs when it could not run itself, which is
the witness of a frozen machine. It also serves the links to plants on other hosts.
"""

from __future__ import annotations

import math
import os
from collections.abc import Callable
from typing import Final, final

from mypy_extensions import i64

from gridsieve.engine.live.processes import heartbeats, wires
from gridsieve.engine.live.processes.affinity import CROWDED_ROUNDS, ROAMING_ROUNDS
from gridsieve.engine.live.processes.clock import SharedClock
from gridsieve.engine.live.processes.heartbeats import Heartbeats
from gridsieve.engine.live.processes.link_end import LinkEnd
from gridsieve.engine.live.processes.lockstep import Lockstep
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.engine.live.processes.status import BEHIND, DONE, StatusPages
from gridsieve.records.observations import MonitorGap
from gridsieve.system import kernel

TICKS: Final = 10  # in a round, on a host that shares islands; a sample waits up to one of them
_COLLECT: Final = 0.45  # in strict time, setpoints leave this part of a round after the wake
_LOOK_ROUNDS: Final = 2  # between two looks at the workers
_NOTICEABLE_ROUNDS: Final = 0.05  # a clock that is less behind is left alone


@final
class Monitor:
    """The warm-up has no heartbeats, and looks after no cores."""

    def __init__(
        self,
        clock: SharedClock,
        pages: StatusPages,
        worker: int,
        receive: Callable[[], list[bytes]],
        send: wires.Send,
        observer: Observer,
        ends: list[LinkEnd],
    ) -> None:
        self._clock = clock
        self._pages = pages
        self._worker = worker
        self._observer = observer
        self.ends = ends
        self._by_number = {int(end.link.number): end for end in ends}
        self._waited_s = kernel.waited_s(os.getpid())  # for a core, before its last beat
        self._receive = receive
        self._send_any = self.send_setpoints = send
        self.heartbeats: Heartbeats | None = None
        self.lockstep: Lockstep | None = None  # where time waits for other hosts
        self.repins = False
        self._look_at: i64 = 0
        self._beat = -math.inf  # the last, where time waits
        self._round: i64 = 0  # likewise

    def run(self, first: i64, end: i64) -> int:
        """Serve the rounds from ``first`` up to ``end``. Returns how many were not skipped."""
        clock = self._clock
        clock.read()
        ticks: i64 = TICKS if self.ends or self.lockstep else 1
        round = first
        count: i64 = 0
        while round < min(end, clock.end):
            if clock.waits:
                clock.await_tick(ticks)
                round = self.tick()
            else:
                round = self._run_strictly(round, ticks)
            count += 1
        return count

    def tick(self) -> i64:
        """Where time waits. Returns the first round in which it may still be needed."""
        clock, lockstep = self._clock, self.lockstep
        beat: i64 = math.floor(clock.wall())
        missed, self._beat = float(beat - 1) - self._beat, float(beat)
        if missed >= 0.0 and beat >= 0 and lockstep is not None:
            lockstep.beat(0.0 if missed == math.inf else missed - self._waited(missed))
        self._take(self._receive())
        if lockstep is not None:
            self._send(self.send_setpoints, self._round, lockstep.advance(clock.wall()))
        round: i64 = math.floor(clock.position())
        if missed >= 0.0 or round != self._round:
            self._round = round
            self._send(self._send_any, round, self._heartbeats(beat))
            self._look(beat, min(round, clock.end - 1))
        return self._done(round + 1 if lockstep is None else round - 1)

    def _run_strictly(self, round: i64, ticks: i64) -> i64:
        """Returns the next round. It skips to the present."""
        for tick in range(ticks):
            self._clock.wait(float(round) + tick / TICKS)
            self._take(self._receive())
            outgoing = [
                end.setpoints(round, self._pages)
                for end in self.ends
                if math.floor((end.phase + _COLLECT) * TICKS + 0.5) % TICKS == tick
            ]
            self._send(
                self._send_any, round, outgoing if tick else outgoing + self._heartbeats(round)
            )
        self._look(round, round)
        return self._done(self._next(round + 1))

    def _next(self, round: i64) -> i64:
        """Slow code starves a monitor too, so its wait for a core is told with a gap.

        That is read on both sides of the looks at the clock, so that no wait falls between two.
        """
        before_s, self._waited_s = self._waited_s, kernel.waited_s(os.getpid())
        now: i64 = math.floor(self._clock.position())
        if now <= round:
            return round
        self._observer.tell(MonitorGap(round, now, self._since(before_s, float(now - round))))
        return now

    def _waited(self, missed: float) -> float:
        """For how many of the beats that it has just missed it lacked a core."""
        before_s, self._waited_s = self._waited_s, kernel.waited_s(os.getpid())
        return self._since(before_s, missed) if missed else 0.0

    def _since(self, before_s: float, gap: float) -> float:
        """Its waits for a core, in rounds. The whole gap, if the kernel does not say."""
        after_s = kernel.waited_s(os.getpid())
        return (after_s - before_s) / self._clock.period if after_s else gap

    def _heartbeats(self, beat: i64) -> list[tuple[int, bytes]]:
        clock = self._clock
        if self.heartbeats is None:
            return []
        position = min(clock.front(), float(clock.end - 1))
        return self.heartbeats.beat(beat, position)

    def _take(self, datagrams: list[bytes]) -> None:
        clock, beats = self._clock, self.heartbeats
        for datagram in datagrams:
            number = wires.link_of(datagram)
            end = self._by_number.get(number)
            if end is not None:
                end.deliver(datagram, self._pages)
            elif number == heartbeats.LINK and beats is not None:
                # A heartbeat cannot arrive before it was sent, so this never overshoots.
                behind = beats.hear(datagram) - clock.wall()
                if behind > _NOTICEABLE_ROUNDS:
                    clock.set(clock.epoch - behind * clock.period, clock.period)

    def _send(self, send: wires.Send, round: i64, outgoing: list[tuple[int, bytes]]) -> None:
        try:
            send(outgoing, [])
        except OSError as error:
            self._observer.unsent(round, error)

    def _look(self, beat: i64, round: i64) -> None:
        if self.repins and round >= self._look_at:
            self._look_at = round + _LOOK_ROUNDS
            if max(self._pages.take(BEHIND)) >= CROWDED_ROUNDS:
                self._clock.set_roaming(round + ROAMING_ROUNDS)
        if self.heartbeats is not None:
            self.heartbeats.review(beat if self.lockstep is None else round, False)

    def _done(self, rounds: i64) -> i64:
        if self.heartbeats is not None and rounds >= self._clock.end:
            self.heartbeats.review(self._clock.end - 1, True)
        self._pages.set(self._worker, DONE, float(rounds))
        return rounds
