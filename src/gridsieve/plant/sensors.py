"""Sensors: a fixed gain error, noise, steps, and the ways in which they break.

Where faults overlap on one sensor, ``bias``, ``drift``, ``noise`` and false data add up,
``stuck`` hides those, and ``dead`` hides everything.
"""

from __future__ import annotations

from heapq import heappop, heappush
from math import remainder
from typing import TYPE_CHECKING, ClassVar, Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.plant.draws import Stream
from gridsieve.plant.mesh import zeros
from gridsieve.scenario.waveform import Waveform
from gridsieve.system.rounds import NEVER

if TYPE_CHECKING:
    from gridsieve.scenario.model import Event

# In the order of application.
_FAULTS: Final = ("bias", "drift", "noise", "false_data", "stuck", "dead")
_BIAS: Final = 0
_DRIFT: Final = 1
_NOISE: Final = 2
_FALSE_DATA: Final = 3
_STUCK: Final = 4


@final
class SensorFault:
    """One event on one sensor."""

    def __init__(self, event: Event, sensor: int, stream: Stream, round_ms: float) -> None:
        self._waveform = Waveform(event, round_ms)
        self.sensor: i64 = sensor
        self.at = event.at
        self.until: i64 = NEVER if event.until is None else event.until
        self.kind = _FAULTS.index(event.fault or "")
        self.held: float | None = None  # the last reading before the fault
        self._size = float(event.size or 0.0)
        self._stream = stream

    def distort(self, round: int, reading: float) -> float:
        if self.kind == _BIAS:
            return reading + self._size
        if self.kind == _DRIFT:
            return reading + self._size * (round - self.at)
        if self.kind == _NOISE:
            return reading + self._size * self._stream.normal()
        if self.kind == _FALSE_DATA:
            return reading + self._waveform.error(round, self._size, reading)
        if self.kind == _STUCK:
            if self.held is None:
                self.held = reading
            return self.held
        return 0.0


@final
class Bank:
    """All of an island's sensors of one kind."""

    UNSAVED: ClassVar = ("_waiting", "_added", "_due")  # by the events

    def __init__(
        self, errors: list[float], noises: list[float], steps: list[float], stream: Stream
    ) -> None:
        """The lists are by sensor."""
        self.readings = zeros(len(errors))
        self._gain = vec[float]([1.0 + error * stream.uniform() for error in errors])
        self._steps = vec[float](steps if any(steps) else [])
        self._noise = vec[float](noises)
        self._stream = stream
        self._has_read = False
        self._waiting: list[
            tuple[int, int, SensorFault]
        ] = []  # a heap, by start and order of adding
        self._added = 0
        self._active: list[SensorFault] = []
        self._due: i64 = NEVER  # no fault starts or ends before this round

    def add(self, fault: SensorFault) -> None:
        heappush(self._waiting, (fault.at, self._added, fault))
        self._added += 1
        self._due = 0

    def advance(self, round: i64) -> None:
        """Start and end the faults up to this round, however far ahead it is."""
        while self._waiting and self._waiting[0][0] <= round:
            fault = heappop(self._waiting)[2]
            if self._has_read:
                fault.held = self.readings[fault.sensor]
            self._active.append(fault)
        self._active = [fault for fault in self._active if round < fault.until]
        self._active.sort(key=lambda fault: fault.kind)
        start = self._waiting[0][0] if self._waiting else NEVER
        self._due = min([start, *[int(fault.until) for fault in self._active]])

    def read(self, round: i64, truth: vec[float]) -> None:
        readings, gain, stream = self.readings, self._gain, self._stream
        if round >= self._due:
            self.advance(round)
        self._has_read = True
        # A broken sensor draws its healthy noise too, so that a fault moves nobody else's.
        for sensor in range(i64(len(readings))):
            readings[sensor] = gain[sensor] * truth[sensor] + self._noise[sensor] * stream.normal()
        for fault in self._active:
            readings[fault.sensor] = fault.distort(round, readings[fault.sensor])
        for sensor in range(i64(len(self._steps))):
            if self._steps[sensor]:
                readings[sensor] -= remainder(readings[sensor], self._steps[sensor])
