"""A controller's rounds, by the shared clock.

One that time has not waited for skips to the round that is due.
"""

from __future__ import annotations

import math
import os
import threading
from collections.abc import Callable
from time import sleep
from typing import Final, final

from mypy_extensions import i64

from gridsieve._native import memory
from gridsieve._native.udp import BATCH, Port
from gridsieve.control.sample import Sample
from gridsieve.control.wire.frame import WORD_BYTES, Frame
from gridsieve.engine.live.processes import wires
from gridsieve.engine.live.processes.affinity import Affinity
from gridsieve.engine.live.processes.clock import CATCH_UP, PLANT_LEAD, SharedClock
from gridsieve.engine.live.processes.departures import Departures
from gridsieve.engine.live.processes.home import Home
from gridsieve.engine.live.processes.loops import NAP, Lag, Obey
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.engine.live.processes.status import (
    FRAMES,
    PAUSED,
    SKIPPING,
    WOKE,
    Mirror,
    StatusPages,
)
from gridsieve.engine.live.processes.stopwatch import METERED_ROUNDS, CostMeter, Stopwatch
from gridsieve.engine.live.processes.turns import Cores
from gridsieve.engine.live.processes.wires import COMMAND_SIZE
from gridsieve.engine.node import footprint
from gridsieve.engine.node.node import UDP_LIMIT, Node
from gridsieve.engine.node.taping import NodeTape
from gridsieve.engine.node.writers import Writer
from gridsieve.records.observations import FullSocket
from gridsieve.system.rounds import TIMELY_ROUNDS

_SHORTEST_ROUND: Final = (1.0 - PLANT_LEAD) / CATCH_UP  # of a period, while time catches up
_IN_GOOD_TIME: Final = 0.1  # of a round: those that wake together take about so long
_LATE_PER_STRIDE: Final = 0.1
_BACKLOG: Final = 128  # the most datagrams worth reading after a gap that is a fault
_FLOOD: Final = 4096  # datagrams in a round; any more wait for the next
_SPARE_FRAMES: Final = 2  # for a delayed datagram, and to show that the socket is empty
_SURVEY_ROUNDS: Final = 4096  # between two looks at which objects a round uses
_FIRST_SURVEY: Final = 64  # by then most lists and vectors have their size


def stride_for(late_rounds: float) -> i64:
    """The later a controller gets its core, the more it leaves of it to those that still wait."""
    return 1 + i64(max(0.0, late_rounds - _IN_GOOD_TIME) / _LATE_PER_STRIDE)


@final
class ControllerLoop:
    """``obey`` gets the size of the file of orders whenever that has grown, and the round.

    ``dropped`` counts the datagrams that its socket has had no room for.
    ``cores`` is given in strict time.
    """

    def __init__(
        self,
        clock: SharedClock,
        page: StatusPages,
        port: Port,
        observer: Observer,
        name: str,
        core: int | None,
        phase: float,
        lines: int,
        dropped: Callable[[], int],
        cores: Cores | None = None,
    ) -> None:
        self._clock = clock
        self._dropped = dropped
        self._affinity = Affinity(core, cores)
        self._page = page
        self._lag = Lag(page, 0)
        self._go_home: Callable[[], None] = Home(page, 0, core).follow
        self.stopwatch = Stopwatch(page)
        self.meter: CostMeter | None = None
        self._observer = observer
        self._name = name
        self._port = port
        self._land = port.land
        self.send: wires.Send = port.send
        self.departures: Departures | None = None  # if it has neighbors on other hosts
        self.tape = NodeTape.unused()
        self._phase = phase
        self._survey_at: i64 = _FIRST_SURVEY + os.getpid() % _FIRST_SURVEY
        self._lines: i64 = lines
        self._spares = [Frame() for _ in range(_SPARE_FRAMES)]
        self._landing: list[Frame] = []  # where a batch of datagrams lands
        self._buffers: list[memoryview] = []  # of those frames
        self._oversized = Frame(UDP_LIMIT)  # for a datagram that did not fit its own
        self._taken: list[bytes] = []  # for a round that was over, or was skipped after all
        self._words: i64 = wires.frame_size(lines) // WORD_BYTES  # of a sample
        self._samples = Mirror(page.memory, [(FRAMES, 2 * wires.frame_size(lines))])
        self._command = Mirror(page.memory, [(0, COMMAND_SIZE)])
        self._woke = Mirror(page.memory, [(WORD_BYTES * WOKE, WORD_BYTES)])

    def run(self, node: Node, writer: Writer, obey: Obey, first: i64, end: i64) -> int:
        """Run the rounds from ``first`` up to ``end``. Returns how many were not skipped."""
        frames = [frame.buffer for frame in node.frames]
        # A round reads all its datagrams before it writes any, so one memory serves for both.
        self._landing = (node.frames + self._spares)[:BATCH]
        self._buffers = [frame.buffer for frame in self._landing]
        clock, phase = self._clock, self._phase
        clock.read()
        sample: Sample | None = None
        walk: footprint.Walk | None = None
        round = first
        count: i64 = 0
        obeyed: i64 = 0
        deals: i64 = 0
        self.stopwatch.post_cpu()
        unthreaded = threading.active_count() == 1
        drops = self._dropped()
        takes_turns = False
        while round < end:
            clock.alone = unthreaded and node.is_idle()
            if takes_turns:
                clock.take_turns(float(round) + phase)
                takes_turns = False
            clock.wait(float(round) + phase)
            if round >= clock.end:
                break
            woke = clock.woke
            self._woke.set(woke)
            skipped = max(0, i64(clock.reached - phase) - round)
            if skipped:  # first, so that it sees a pause or the fork server sees this
                self._page.set(0, SKIPPING, float(round + 1))
            elif node.is_isolating() and writer.ended_at < clock.began(float(round) + phase):
                node.confirm(round - 1, 0.0)  # that round outlasted the wait, and the sync
            woken = skipped > 0 or count == 0
            if woken and round + skipped < clock.end and self._page.get(0, PAUSED):
                sleep(NAP * clock.period)  # somebody else has woken it
                continue
            inbox: list[bytes] | None = None
            if skipped > TIMELY_ROUNDS or self._taken or not node.is_plain():
                inbox = self._take_all()  # first, so that none is from after the round
            if inbox is not None:
                skipped = max(0, i64(clock.position() - phase) - round)
            began = clock.began(float(round + skipped) + phase)
            waited = (clock.woke - began) / clock.period  # for a core, in rounds
            stride = i64(1) if clock.waits else stride_for(float(skipped) + waited)
            if skipped and (drops < 0 or self._dropped() != drops):  # under 0: not known
                drops, until = self._dropped(), round + skipped + 1
                self._observer.tell(FullSocket(round, until, self._name))
            round += skipped
            if round >= end or round >= clock.end:
                break
            if clock.orders != obeyed:
                obeyed = clock.orders
                obey(obeyed, round)
                if inbox is None:  # it may have been hijacked
                    continue
            sample = self._newest(round, sample, not node.keeps_samples())
            untimely = sample is None or round - sample.round > TIMELY_ROUNDS
            if untimely and clock.position() - phase >= float(round + 1):
                self._taken = inbox or []  # the round is over, and its sample may be overwritten
                continue
            is_timed = clock.waits or self.stopwatch.sleeper is not None
            if is_timed:
                self.stopwatch.start()
            self.tape.begin(round, i64(-1) if sample is None else sample.round, stride)
            node.set_stride(stride)
            node.begin(round, sample)
            meter = None if clock.waits else self.meter
            if meter is not None:
                meter.begin_inbox()
            if inbox is not None:
                self._hand_over(node, inbox[-_BACKLOG:] if skipped > TIMELY_ROUNDS else inbox)
            else:
                self._hand_over_in_place(node, round)
            if meter is not None:
                meter.end_inbox()
            self.tape.flush()
            node.end(round)
            self._send(node, round, frames)
            period, now = clock.period, clock.now()
            if is_timed:
                self.stopwatch.stop(now - woke, period)
            if meter is not None:
                meter.end_round(round, node.judged())
                if round >= METERED_ROUNDS:
                    self.meter = None
            wires.command(self._command.words, node.setpoint, round)
            self._command.store()
            behind_s = max(0.0, now - began)
            due = clock.epoch + (float(round) + phase) * period
            if self.departures is not None:
                self.departures.note(round, node)
            node.finish(round, max(0.0, now - due) * 1000.0)
            self.tape.end()
            lateness = float(skipped) + behind_s / period
            if clock.waits:
                self._affinity.stay()
            else:
                takes_turns = self._affinity.end_turn(now, period, lateness, round < clock.roaming)
                self._lag.note(i64(0) if self._affinity.is_full else skipped + i64(waited))
            if node.is_isolating():
                over = max(due + period, began + _SHORTEST_ROUND * period)
                self._await_sync(node, writer, round, over)
            self._woke.set(0.0)
            round += 1
            count += 1
            if count >= self._survey_at and (clock.waits or stride_for(lateness) == 1):
                walk = walk or footprint.Walk([self, node, frames])
                if walk.step():
                    memory.expect(walk.lines)
                    walk, self._survey_at = None, count + _SURVEY_ROUNDS
            if clock.deals != deals:
                deals = clock.deals
                self._go_home()
        clock.alone = False
        return count

    def _await_sync(self, node: Node, writer: Writer, round: i64, over: float) -> None:
        """The round surely lasts until ``over``, and longer if time is held up."""
        clock = self._clock
        while node.is_isolating() and node.confirm(round, over):
            pass  # an isolation may have waited behind that write
        while clock.waits and node.is_isolating():
            has_ended = writer.ended_at < math.inf  # first, so that it did within the round
            if clock.position() >= float(round + 1) + self._phase:
                return
            if not (has_ended and node.confirm(round, 0.0)):
                sleep(NAP * clock.period)

    def _send(self, node: Node, round: i64, frames: list[memoryview]) -> None:
        try:
            self.send(self.tape.stamp(node.datagrams, node.frames, node.is_tampering()), frames)
        except OSError as error:
            self._observer.unsent(round, error)
        self.tape.unstamp(node.frames)

    def _hand_over(self, node: Node, inbox: list[bytes]) -> None:
        frame = self._oversized
        for datagram in inbox:
            frame.load(datagram)
            if self.tape.hear(frame):
                node.receive(frame)

    def _hand_over_in_place(self, node: Node, round: i64) -> None:
        """What is read after the round is over waits, or a verdict could predate its lie."""
        clock, frames = self._clock, self._landing
        over = float(round + 1) + self._phase
        over_at = clock.epoch + over * clock.period
        for _batch in range(_FLOOD // i64(len(frames))):
            count: i64 = self._land(self._buffers)
            if count and clock.now() >= over_at and clock.position() >= over:
                self._taken = [self._landed(at).dump() for at in range(count)]
                break
            for at in range(count):
                frame = self._landed(at)
                if self.tape.hear(frame):
                    node.receive(frame)
            if count < len(frames):
                break

    def _landed(self, at: i64) -> Frame:
        frame = self._landing[at]
        if not frame.size():
            frame = self._oversized
            frame.load(self._port.spilled(at))
        return frame

    def _take_all(self) -> list[bytes]:
        inbox, self._taken = self._taken + self._port.receive(), []
        return inbox

    def _newest(self, round: i64, last: Sample | None, reuse: bool) -> Sample | None:
        """The newest whole sample that is not from a later round."""
        self._samples.load()
        samples, start = self._samples.words, (round & 1) * self._words
        for _frame in range(i64(2)):
            date = i64(samples[start]) - 1
            if 0 <= date <= round and (last is None or last.round < date):
                found = wires.sample(samples, start, self._lines, last if reuse else None)
                last = last if found is None else found
            start = self._words - start
        return last
