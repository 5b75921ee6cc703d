"""How a host starts or rejoins a run: the roll call, the warm-up and the first segment."""

import math
import time
from contextlib import ExitStack, suppress
from threading import Thread

from msgspec.structs import asdict, replace

from gridsieve import plugins
from gridsieve import scenario as scenarios
from gridsieve.engine.live import limits, pacing, same_data
from gridsieve.engine.live.configs import Configs
from gridsieve.engine.live.costs import Costs
from gridsieve.engine.live.dispatcher import Dispatcher, Running
from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.lag import LagWatch
from gridsieve.engine.live.operator import Briefing, Confirmed, OperatorServer
from gridsieve.engine.live.part import Part, Terms
from gridsieve.engine.live.past import Past
from gridsieve.engine.live.peers import Joined, Peers
from gridsieve.engine.live.processes.status import DONE, FORKED, STAGE, WARM
from gridsieve.engine.live.processes.worker import COLD_ROUNDS, WARM_UP_ROUNDS
from gridsieve.engine.live.recorder import Recorder, restore_stores, survey
from gridsieve.engine.live.timetable import Timetable
from gridsieve.engine.progress import Detached
from gridsieve.errors import InputError, SimulatorError
from gridsieve.gathering.losses import REJOINING_LEAD_S
from gridsieve.plugins import archive
from gridsieve.records import log
from gridsieve.records.info import Cell, HostRecord, Pace, RunInfo
from gridsieve.records.observations import Failed, LateStart, Turn
from gridsieve.records.rounding import plant_sizes
from gridsieve.records.segment import SegmentKey, Start
from gridsieve.runfolder import manifest
from gridsieve.runfolder.sizes import taped_rounds
from gridsieve.system import cgroups
from gridsieve.system.interrupts import Interrupts

_BUSY_PROGRAM_CORES = 0.75  # one takes a whole core, but idle time is counted coarsely
_ADVICE_ROUND = 200  # a policy may judge nothing at first
_LEAD_S = 0.1  # from opening a gate until the first round
_NETWORK_LEAD_S = 0.8  # more, for word of an agreed time to reach every host through some loss


class NotRejoined(SimulatorError):
    """This start of a host has failed, and the run has not."""


def _opening(start: Start) -> RunInfo:
    """What ``run.json`` says until the run is gathered."""
    return RunInfo(engine="live", run=start.mark.run if start.mark else "", mark=start.mark)


class Startup:
    def __init__(
        self,
        part: Part,
        peers: Peers,
        held: HostLog,
        dispatcher: Dispatcher,
        progress: Detached,
        interrupts: Interrupts,
    ) -> None:
        self._part, self._peers, self._held = part, peers, held
        self._dispatcher, self._progress, self._interrupts = dispatcher, progress, interrupts
        self._nodes = part.own_nodes()
        self.lag = LagWatch(part.period(), part.host)
        self._data: list[same_data.Version] = []
        self._costs: Costs | None = None  # until its advice has been given
        self._slowdown = 1.0

    def start(self, exits: ExitStack, joined: Joined) -> Running | None:
        """Start every process, and set the clock going. None: the run is over."""
        part, held, terms = self._part, self._held, joined.terms
        exits.enter_context(self._dispatcher.saving(part.folder, log.run_id(joined.nonce).hex()))
        past = None
        if terms is not None:
            self._dispatcher.timetable = Timetable(part, part.period(), joined.epoch)
            if (past := self._catch_up()) is None:
                self._dispatcher.sit_out()
                self._serve_operator(exits)
                return None
            self._interrupts.until(self._dispatcher.is_saved, part.wait_s)
        part.check_limits(rejoining_at=past.reached(self._due()) if past else None)
        ports = terms.ports if terms else []
        sockets = part.bind(exits, ports[part.host] if ports else None)
        ports = ports or self._swap_ports([own.getsockname()[1] for own in sockets])
        configs = Configs(part, joined.nonce, ports, past.left if past else None)
        last_start = joined.last_start
        if past is not None and past.closing is not None:
            last_start = restore_stores(part.folder, self._nodes, past.closing, last_start)
        found = survey(part.folder, list(self._nodes), last_start) if terms else []
        group = ProcessGroup(part, configs, sockets, self._dispatcher.brief(configs), terms is None)
        exits.callback(group.close)
        self._interrupts.checks.append(lambda: self._check_start(group))
        start = self._start_record(joined.nonce)  # can take seconds, so before round 0 has a time
        start.keys = configs.public_keys()
        opening = part.host == 0 and not (part.folder / manifest.FILE_NAME).exists()
        if opening:
            start.keys.save(part.folder)
            _opening(start).save(part.folder)
        if terms is None or past is None:
            slowdown, epoch = self._warm_up(group)
            start.mark = part.mark(joined.nonce)  # now with the data that the hosts have compared
            terms = Terms(joined.nonce, ports, time.time() + epoch - time.monotonic(), self._data)
            self._dispatcher.timetable = Timetable(part, part.period(slowdown), epoch)
            first = due = 0
        elif part.alone:
            self._call_roll(group, WARM)
            self._peers.require_same_inputs()
            slowdown, first = part.slowdown or 1.0, past.next_round(part.scenario, found)
            epoch = self._go_on_from(due := first + math.ceil(past.lag))
            terms.started_unix = time.time() + epoch - time.monotonic()
        else:
            self._call_roll(group, WARM)
            same_data.require(part, terms)
            slowdown, past = part.slowdown or 1.0, self._with_cells_lag(past)
            epoch, due = joined.epoch, math.ceil(self._due(REJOINING_LEAD_S)) + 1
            first = past.first_round(due, found)
        self._interrupts.checks.clear()

        start.slowdown, start.started_unix = slowdown, terms.started_unix
        start.cells = [Cell(hosts, slowdown, part.waits) for hosts in part.layout.cells]
        key = SegmentKey(part.host, first, 0)
        sizes, taped = plant_sizes(part.scenario), taped_rounds(part.scenario)
        recorder = Recorder(held, terms.nonce, key, start, sizes, taped)
        recorder.key_seed = configs.key_seed
        if first and part.waits:
            self._resume_lag(recorder, Pace(first, max(due, first) * part.period(), 1.0))
        recorder.add(*found)
        if past is not None:
            recorder.follow(past.rounds)
        for node, delay in zip(self._nodes, configs.delays, strict=True):
            if delay:
                recorder.add(Turn(first, first + delay, node))
        group.set(epoch, part.period(slowdown), first, part.scenario.rounds, float(due))
        running = Running(configs, group, recorder)
        self._dispatcher.attach(running)
        exits.callback(self._dispatcher.detach)
        group.start()
        if (late := math.floor(group.clock.position())) > first:
            recorder.add(LateStart(first, late))
        recorder.cut(min(first, group.clock.end))
        exits.callback(self._peers.close)  # before the group, whose pages it reads
        self._peers.begin(terms, group)
        self._serve_operator(exits)
        if opening:
            announcing = Thread(target=self._announce, args=(start,))
            announcing.start()
            exits.callback(announcing.join)
        self._progress.started(sum(map(len, part.nodes)), slowdown)
        return running

    def _serve_operator(self, exits: ExitStack) -> None:
        part, lookout = self._part, self._peers.lookout
        server = OperatorServer(
            self._inject, self._stop, self._held, part.host, lookout, self._brief
        )
        exits.enter_context(server.open(part.folder, part.out))

    def _brief(self) -> Briefing:
        part, dispatcher = self._part, self._dispatcher
        code = archive.pack(part.copy, public=False) if part.copy else None
        scenario = replace(part.scenario, events=dispatcher.events())
        return Briefing(scenario, code, int(dispatcher.round() or 0))

    def _inject(self, table: str) -> Confirmed:
        self._peers.require_another()
        return self._dispatcher.inject(table, self._peers.rounds, self._peers.posted)

    def _stop(self) -> int:
        end = self._dispatcher.stop("asked")
        self._peers.confirm_stop()
        return end

    def _announce(self, start: Start) -> None:
        """Say in ``run.json`` when round 0 is due. The log meets any error of the disk too."""
        info = _opening(start)
        info.slowdown, info.started_unix = start.slowdown, start.started_unix
        info.waited, info.cells = self._part.waits, start.cells
        info.hosts = [HostRecord(**asdict(host)) for host in start.hosts]
        with suppress(OSError):
            info.save(self._part.folder)

    def _start_record(self, nonce: str) -> Start:
        start = Start(engine="live", mark=self._part.mark(nonce), hosts=self._part.hosts())
        start.round_ms, start.is_taped = self._part.scenario.round_ms, True
        start.event_disks = self._dispatcher.book.needed
        start.files = dict(scenarios.attachments(self._part.scenario))
        start.files |= plugins.attachments(self._part.scenario)
        start.files["scenario.toml"] = self._part.text.encode()
        return start

    def _check_start(self, group: ProcessGroup) -> None:
        """Until the first round, any death ends the start."""
        failure = group.failure()
        for seen in group.spool.take_observations():
            if isinstance(seen, Failed) and not seen.superseded:
                raise SimulatorError(seen.text)
        if failure is not None:
            raise SimulatorError(failure)

    def _swap_ports(self, mine: list[int]) -> list[list[int]]:
        ports = [list(map(int, row)) for row in self._peers.meet(list(map(float, mine))).values]
        if ports[self._part.host] != mine or list(map(len, ports)) != self._part.layout.workers:
            raise SimulatorError("a host was started twice during the roll call; start all again")
        return ports

    def _warm_up(self, group: ProcessGroup) -> tuple[float, float]:
        """Returns the slowdown, and the time of round 0."""
        part, scenario, cores = self._part, self._part.scenario, cgroups.cores()
        lead_s = _LEAD_S + (_NETWORK_LEAD_S if part.networked else 0.0)
        self._call_roll(group, FORKED)
        idle = limits.idle_cores()
        counts = part.layout.workers  # hosts on loopback share one machine
        workers = counts[part.host] if part.networked else sum(counts)
        own = pacing.warm_up_round_s(workers, cores, part.networked and not part.waits)
        agreed, moment = self._agree(own)
        # Where time waits, there is no slowdown to measure, so no host needs another's traffic.
        period, due = (own, time.monotonic() + _LEAD_S) if part.waits else (agreed, moment + lead_s)
        group.warm_up(due + period, period, crowded=idle < cores - _BUSY_PROGRAM_CORES)
        busy_s = 0.0 if part.alone or part.waits else self._busy_s(group)
        self._call_roll(group, WARM)
        needed = far = 1.0
        if not part.waits:
            way_s = part.rig_s or self._peers.round_trip_s()
            far = pacing.network_slowdown(way_s, scenario.round_ms)
            self._costs = Costs(part, group.pages, busy_s)
            needed = part.slowdown or max(self._costs.foreseen(), far)
        self._data = same_data.settle(part, self._peers)
        self._slowdown, moment = self._agree(needed)
        if self._slowdown < far and far > 1:
            plant = "the rig" if scenario.rig else "a plant on another host"
            self._progress.note(f"the way to {plant} needs --slowdown {far:g}")
        self.advise(0)
        return self._slowdown, moment + lead_s + part.period(self._slowdown)

    def advise(self, rounds: float) -> None:
        """Say once if strict time is too fast. Only real rounds tell what a user's policy costs."""
        if (costs := self._costs) and (rounds >= _ADVICE_ROUND or not costs.lacks_policy):
            self._costs = None
            if self._slowdown < (least := costs.measured()):
                self._progress.note(f"this machine may miss rounds: it needs --slowdown {least:g}")

    def _busy_s(self, group: ProcessGroup) -> float:
        """What the whole machine spends in a round of the warm-up, once the first are over."""
        looks = []
        for round in (COLD_ROUNDS, WARM_UP_ROUNDS):
            group.clock.wait(float(round))
            looks.append((group.clock.position(), limits.busy_s()))
        (first, before_s), (last, after_s) = looks
        return (after_s - before_s) / max(last - first, 1.0)

    def _agree(self, value: float) -> tuple[float, float]:
        """The greatest of the hosts' values, and when the last one came."""
        met = self._peers.meet([value])
        return max(values[0] for values in met.values), met.moment

    def _call_roll(self, group: ProcessGroup, stage: float) -> None:
        wait_s = self._part.wait_s

        def progress() -> float:
            return sum(group.pages.column(STAGE)) + sum(group.pages.column(DONE))

        if not self._interrupts.until(lambda: not group.missing(stage), wait_s, progress):
            missing = group.missing(stage)
            more = f" and {len(missing) - 20} more" if len(missing) > 20 else ""
            names = ", ".join(missing[:20]) + more
            raise SimulatorError(f"roll call: no answer from {names} in {wait_s:.0f} s")

    def give_up(self, error: BaseException, joined: Joined | None) -> None:
        """Tell the other hosts. Only if the run is known to be a new one, log why it failed."""
        interrupted = isinstance(error, KeyboardInterrupt)
        self._peers.abandon("it was interrupted" if interrupted else str(error))
        if isinstance(error, InputError):
            return
        if joined is None or joined.terms is not None:
            raise NotRejoined(str(error) or "interrupted") from error
        if self._part.host == 0:
            nonce = joined.nonce
            recorder = Recorder(self._held, nonce, SegmentKey(0, 0, 0), self._start_record(nonce))
            if not interrupted:
                recorder.fail(str(error), 0)
            recorder.close(0, "interrupted", [])

    def _due(self, in_s: float = 0.0) -> float:
        """The round that the wall clock has due here. It is infinite if the run is over."""
        timetable = self._dispatcher.timetable
        assert timetable is not None
        return timetable.due() + in_s / timetable.period

    def _with_cells_lag(self, past: Past) -> Past:
        """The other hosts of its cell have gone on at their own pace."""
        part, due = self._part, self._due()
        mates = set(part.layout.cell(part.host)) - {part.host}
        told = self._peers.rounds(mates) if mates and part.waits else {}
        rounds = [round for round in told.values() if round < math.inf]
        return past._replace(lag=max(0.0, due - max(rounds))) if rounds else past

    def _resume_lag(self, recorder: Recorder, mark: Pace) -> None:
        self.lag = LagWatch(self._part.period(), self._part.host, mark)
        recorder.add_pace(mark)
        if behind := self.lag.behind():
            recorder.add(behind)

    def _catch_up(self) -> Past | None:
        """Learn the orders, and where this host left off. None: its cell has no rounds left."""
        if self._part.alone:
            past = self._read_past()
            self._go_on_from(past.rounds + past.lag)
            return past
        self._peers.catch_up()
        due, dispatcher = self._due(), self._dispatcher
        part, end = self._part, self._part.scenario.rounds
        if due == math.inf:
            return None
        if due > dispatcher.end(due):  # so only a cell that is behind can have rounds left
            if dispatcher.book.stop is not None:
                end = dispatcher.least_end() - 1
            if not (part.waits and end):
                return None
        past = self._with_cells_lag(self._read_past())
        return past if past.reached(due) <= end else None

    def _read_past(self) -> Past:
        part = self._part
        segments = map(log.decode, self._peers.earlier_log(self._held, part.host))
        return Past.read(segments, len(part.layout.islands_on(part.host)), part.period())

    def _go_on_from(self, due: float) -> float:
        """Date round 0 as if no time had passed since this round was due. Returns that date."""
        period = self._part.period()
        epoch = time.monotonic() + REJOINING_LEAD_S - (due - 1) * period
        self._dispatcher.timetable = Timetable(self._part, period, epoch)
        return epoch
