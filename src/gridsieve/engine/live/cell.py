"""A cell is the islands that begin together and share one clock. This is its owner's part."""

import math
import time
from collections import defaultdict
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from functools import partial
from queue import SimpleQueue
from threading import Thread
from typing import Literal

from msgspec import msgpack
from msgspec.structs import asdict

from gridsieve import plugins
from gridsieve import scenario as scenarios
from gridsieve.engine.cluster.loop import Job
from gridsieve.engine.live import restoring
from gridsieve.engine.live.configs import Configs
from gridsieve.engine.live.crew import Crew, muster
from gridsieve.engine.live.dispatcher import Dispatcher
from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.host import Host
from gridsieve.engine.live.outbox import Outbox, Piece
from gridsieve.engine.live.part_thread import LOOK_S, PartThread
from gridsieve.engine.live.recorder import SEGMENT_S, Recorder
from gridsieve.engine.live.shares import Charter
from gridsieve.engine.live.startup import Dismissed, Startup
from gridsieve.engine.live.supervision import Supervision
from gridsieve.errors import MachineError, SimulatorError, Superseded
from gridsieve.ledger.log import Breach, Report
from gridsieve.ledger.member import Duty
from gridsieve.records import log
from gridsieve.records.info import HostRecord, RunInfo
from gridsieve.records.observations import Broken, LateStart, Note, Observation
from gridsieve.records.orders import End
from gridsieve.records.segment import Start

State = Literal["running", "stopped", "ended"]

_LAST_RECORDS_S = 2.0  # for which a host that leaves waits for its helpers
_COPIES = 2  # of its own records, that a host of several is to have room for


class Cell(PartThread):
    """Runs from the islands' restoring until the ledger has their end, or their next epoch."""

    def __init__(self, host: Host, outbox: Outbox, duties: dict[int, Duty]) -> None:
        super().__init__(host, "cell")
        self.duties = duties
        self.inbox: SimpleQueue[Observation] = SimpleQueue()  # for its log
        self.spent_s = defaultdict[int, float](float)  # CPU time, by the process beside its own
        self._outbox = outbox
        self._numbers = {host.scenario.islands[number].name: number for number in duties}
        self._breaches: list[tuple[int, Breach]] = []  # that have not been reported
        self._rounds = 0  # that count
        self._has_failed = False  # the run
        self._is_over = False  # else its islands are to go on in another epoch
        self._fetching: Job[str | None] | None = None

    def _restore(self) -> restoring.Restored:
        """Islands that cannot go on are given up, so that the others get their verdict."""
        host = self._host
        while self.duties:
            try:
                return restoring.restore(
                    host.seat.folder, host.scenario, self.duties, self._payloads
                )
            except restoring.Unrestorable as lost:
                epochs = {number: self.duties[number].epoch for number in lost.islands}
                self._insist(partial(self._seat.abandon, epochs))
                host.progress.note(f"{host.names(epochs)} cannot go on: {lost}")
                self.duties = {at: one for at, one in self.duties.items() if at not in epochs}
        raise Dismissed

    def _run(self, exits: ExitStack) -> None:
        restored = self._restore()
        host, epochs = self._host, {number: duty.epoch for number, duty in self.duties.items()}
        crew = muster(host, list(epochs), self.duties[min(epochs)].helpers)
        self._part = part = host.part(epochs, crew)
        first = self._rounds = restored.first
        self._start = self._start_record(first)
        self._recorder = Recorder(part, restored.states, first, self._start)
        self._recorder.add(*restored.found)
        dispatching = host.desk.dispatcher(restored.states, self._recorder.add, first)
        self._dispatcher: Dispatcher = exits.enter_context(dispatching)
        copies = 1 if self._seat.alone else _COPIES
        if self._dispatcher.has_rounds() and not self._has_room(part, epochs, first, copies):
            return
        self._crew = Crew(host, part, Charter(epochs, list(crew), first))
        exits.callback(self._crew.close)
        self._dispatcher.forward = self._crew.post
        try:
            with ExitStack() as processes:
                if self._dispatcher.has_rounds():
                    self._run_rounds(restored, processes)
        except Dismissed:
            pass
        except (SimulatorError, OSError) as error:
            if isinstance(error, Superseded):
                raise
            if isinstance(error, MachineError | OSError) and host.is_replaceable:
                self._recorder.add(Note(self._rounds, f"{self._host.label}{error}"))
                with suppress(OSError):
                    self._send(self._recorder.close(self._rounds, "released"), "running")
                raise
            self._fail(str(error), self._rounds)
        self._dispatcher.detach(self._rounds)
        if self._has_failed:
            self._finish("interrupted")
        elif self._is_over or (self._rounds == first and not self._dispatcher.has_rounds()):
            self._finish(self._dispatcher.end)
        else:
            frames = self._recorder.close(self._rounds, "released")
            self._send(frames, "running" if self.is_leaving else "stopped")

    def _run_rounds(self, restored: restoring.Restored, exits: ExitStack) -> None:
        host, part, recorder = self._host, self._part, self._recorder
        first, start, crew = restored.first, self._start, self._crew
        crew.invite(restored.states)
        startup = Startup(part, first, exits, self._check_start, host.progress.note)
        self._until(crew.has_ports, self._check_start)
        ports = [startup.ports, *crew.ports()]
        configs = Configs(part, ports, restored.states if first else None)
        early = self._dispatcher.brief(configs)
        crew.spawn(ports)
        with self._seat.starting_plug_ins():
            spawn = partial(startup.spawn, configs, early)
            # A class has all that its caller holds, and some of that is bound to its thread.
            is_forked = plugins.needs_fork(part.scenario)
            group = host.errands.ask(spawn, self._check) if is_forked else spawn()
            start.keys = configs.public_keys()
            startup.warm_up(host.rig.usual_s or crew.round_trip_s())
        self._until(crew.is_ready, self._check_start)
        self._until(partial(self._insist, self._seat.may_run), self._check_start)
        self._announce()
        checkpoint = self._send(recorder.cut(first)[0], "running")
        self._until(lambda: self._seat.synced > checkpoint, self._check_start)

        start.mark, start.slowdown = self._seat.mark(), startup.slowdown
        start.started_unix = startup.set_clock(crew.lead_s)
        recorder.begin(start)
        self._dispatcher.attach(configs, group)
        exits.callback(lambda: self._dispatcher.detach(self._rounds))  # before the group closes
        crew.follow(group.clock)
        if (late := startup.start()) > first:
            recorder.add(LateStart(first, late))
        host.started(startup.slowdown)
        self._fetch_past()
        (announcing := Thread(target=self._announce)).start()
        exits.callback(announcing.join)
        self._supervise(group, startup)

    def _fetch_past(self) -> Job[str | None]:
        """The judge needs the earlier epochs' logs. No start waits behind them, as they grow."""
        if self._fetching is None:
            earlier = [number for number, duty in self.duties.items() if duty.base]
            self._fetching = self._seat.logs.fetch(earlier)
        return self._fetching

    def _supervise(self, group: ProcessGroup, startup: Startup) -> None:
        host, part = self._host, self._part
        patience_s = min(part.wait_s, host.rig.overdue_s)
        supervision = Supervision(host, part, group, self._recorder, patience_s)
        supervision.hurry()
        absences = self._absences(part, self._crew.orders)
        while not (supervision.failure or self._is_to_yield()):
            if supervision.is_over() or self._is_in_a_hurry():
                self._is_over = True
                break
            is_needed = absences.stop_time(group.clock, self._crew.untold())
            if absences.awaited_in_vain and self._seat.trouble is None:  # so a new crew can be had
                self._crew.give_up(absences.awaited_in_vain)
                break
            group.clock.pause(is_needed or not self._seat.has_room())
            if not self.inbox.empty() and self._read_inbox():
                supervision.hurry()
            self._crew.follow(group.clock)
            if supervision.tick():
                self._cut(supervision.rounds)
            startup.advise(supervision.rounds)
        startup.advise(math.inf)
        self._dispatcher.obey()  # a stop that the desk has only just read
        self._dispatcher.detach(supervision.rounds)
        if not self._is_over:
            supervision.cut_short()
        self._crew.follow(group.clock)
        supervision.run_out()
        furthest, failure = supervision.finish(), supervision.failure
        self._await_helpers(supervision.rounds, failure is not None)
        if isinstance(failure, MachineError) and host.is_replaceable:
            raise failure
        if failure is not None:
            self._fail(str(failure), self._rounds)
        if self._is_over or self._has_failed:
            self._count(furthest)
        if self._rounds < furthest and not self._is_in_a_hurry():
            self._is_over = False  # a new crew runs the rest

    def _count(self, rounds: int) -> None:
        """Of so many that have run here, those count whose records the helpers have delivered."""
        self._rounds = max(self._rounds, int(min(rounds, self._crew.collect(self._recorder))))

    def _cut(self, rounds: int) -> None:
        self._count(rounds)
        reports = self._reports("running", False)  # first, so that the frames have all it obeyed
        frames, is_checkpoint = self._recorder.cut(self._rounds)
        reports = [one._replace(checkpoint=is_checkpoint) for one in reports]
        self._outbox.put(self, Piece(frames, reports))

    def _await_helpers(self, rounds: int, has_failed: bool) -> None:
        """For their last records. One that is cut off may come back."""
        began = cut_at = time.monotonic()
        self._count(rounds)
        while self._crew.is_awaited(is_patient=not (has_failed or self._is_in_a_hurry())):
            time.sleep(LOOK_S)
            self._count(rounds)
            if self.is_leaving and time.monotonic() > began + _LAST_RECORDS_S:
                return
            if time.monotonic() > cut_at + SEGMENT_S:
                cut_at = time.monotonic()
                self._cut(rounds)

    def _finish(self, end: End) -> None:
        """An island cannot end before it has passed over every order, even the last-minute ones."""
        self._start.mark = self._seat.mark()  # with the files that were first read meanwhile
        last = self._send(self._recorder.close(self._rounds, end), "running")
        if self._fetching is not None and self._fetching.is_done() and self._fetching.result():
            self._fetching = None  # the store may have mended since
        fetching = self._fetch_past()
        self._until(lambda: self._seat.confirmed > last and fetching.is_done())
        fetching.result()
        outcomes, reported = self._host.judge.outcomes(self._part.islands), None
        while owned := self._owned():
            self._check()
            self._read_inbox()
            obeyed = [self._dispatcher.obeyed(number, has_ended=True) for number in self.duties]
            if obeyed != reported:
                reports = [one for one in self._reports("ended", False) if one.island in owned]
                self._outbox.send(self, Piece([], reports, {at: outcomes[at] for at in owned}))
                reported = obeyed
            time.sleep(LOOK_S)

    def _fail(self, text: str, round: int) -> None:
        """The whole run, which would fail likewise on any other machine."""
        self._has_failed = True
        self._recorder.fail(text := f"{self._host.label}{text}", round)
        self._host.desk.stop("interrupted", text, round)

    def _owned(self) -> dict[int, Duty]:
        """Its duties as they are now."""
        now = self._seat.duties()
        return {
            number: now[number]
            for number, duty in self.duties.items()
            if number in now and now[number].epoch == duty.epoch
        }

    def _is_to_yield(self) -> bool:
        """A cell ends as a whole, even if only one of its islands is to move."""
        is_moved = any(
            duty.is_wanted or duty.helpers != self.duties[number].helpers
            for number, duty in self._owned().items()
        )
        return self.is_leaving or is_moved or self._crew.is_broken_up()

    def _is_in_a_hurry(self) -> bool:
        """After Ctrl-C or a failure, the run's end waits for no worker that hangs."""
        stop = self._host.desk.stopped
        return stop is not None and bool(stop.failure or self._host.is_interrupted())

    def _check_start(self) -> None:
        self._check()
        if self._is_to_yield() or not self._dispatcher.has_rounds():
            raise Dismissed

    def _payloads(self, writer: str, numbers: range) -> Iterable[bytes]:
        return self._seat.logs.payloads(writer, numbers, self._insist)

    def _read_inbox(self) -> bool:
        """True if there is a break to report."""
        while not self.inbox.empty():
            self._recorder.add(seen := self.inbox.get())
            if isinstance(seen, Broken):
                breach = Breach(seen.promise, seen.round, msgpack.encode(seen))
                self._breaches.append((self._numbers[seen.island], breach))
        return bool(self._breaches)

    def _send(self, frames: list[bytes], state: State) -> int:
        """A checkpoint, at once. Returns its segment's number."""
        return self._outbox.send(self, Piece(frames, self._reports(state, True)))

    def _reports(self, state: State, is_checkpoint: bool) -> list[Report]:
        breaches, self._breaches = self._breaches, []
        return [
            Report(
                number,
                duty.epoch,
                self._rounds,
                self._dispatcher.obeyed(number, has_ended=state == "ended"),
                is_checkpoint,
                state,
                [breach for island, breach in breaches if island == number],
            )
            for number, duty in self.duties.items()
        ]

    def _start_record(self, first: int) -> Start:
        part, scenario = self._part, self._part.scenario
        start = Start(engine="live", mark=self._seat.mark(), hosts=part.hosts(), is_taped=True)
        start.first_round, start.round_ms, start.waited = first, scenario.round_ms, part.waits
        start.slowdown = part.slowdown or 1.0
        start.epochs = {number: duty.epoch for number, duty in self.duties.items()}
        if 0 in self.duties:
            start.files = dict(scenarios.attachments(scenario)) | plugins.attachments(scenario)
            start.files["scenario.toml"] = scenarios.dumps(scenario).encode()
        return start

    def _announce(self) -> None:
        """Say in ``run.json`` what is known of round 0. The log meets any error of the disk too."""
        start, folder = self._start, self._part.folder
        if start.first_round or self._seat.index:
            return
        info = RunInfo(engine="live", run=log.run_id(self._seat.run).hex(), mark=start.mark)
        info.slowdown, info.started_unix = start.slowdown, start.started_unix
        info.waited, info.hosts = start.waited, [HostRecord(**asdict(one)) for one in start.hosts]
        with suppress(OSError):
            if start.started_unix is None:
                start.keys.save(folder)
            info.save(folder)
