"""Controllers and policies that are wrong on purpose, each in one way. The culprit is node 0."""

import math
from statistics import fmean

import numpy as np

from gridsieve.control.controller import Controller
from gridsieve.control.neighbor import FAULTY, HIJACKED, SUSPECT, Finding
from gridsieve.control.output import STATUSES, VerdictChange
from gridsieve.control.policy import Policy
from gridsieve.control.screened import Screened
from gridsieve.plant.custom import CustomPlant, Outputs


class Forgetful(Controller):
    """Starts afresh, whatever its store holds."""

    def __init__(self, site, keys, policy, incarnation, setpoint, notices, restless):
        super().__init__(site, keys, policy, incarnation, None, [], restless)


class Boastful(Controller):
    """Says that its writes went through, and leaves the isolations out of them."""

    def finish(self):
        return self._lighten(super().finish())

    def confirm(self, round, ok):
        return self._lighten(super().confirm(round, ok))

    def _lighten(self, output):
        if output.commit is not None:
            output.commit = output.commit._replace(records=[])
        return output


class Oblivious(Controller):
    """Never admits to being cut off."""

    def finish(self):
        output = super().finish()
        if output.status == 1:
            output.status = 0
        return output


class Silent(Controller):
    """Keeps one kind of change to itself."""

    word = "stale"

    def finish(self):
        return self._hush(super().finish())

    def confirm(self, round, ok):
        return self._hush(super().confirm(round, ok))

    def _hush(self, output):
        output.changes[:] = [change for change in output.changes if change.verdict != self.word]
        return output


class Aloof(Silent):
    """Gives no sign of leaving out a liar that others have isolated."""

    word = "left_out"


class Pretentious(Controller):
    """Records a share that its droop line never asked for."""

    def finish(self):
        output = super().finish()
        output.asked_share = 0.9
        return output


class Misreporting(Controller):
    """Changes its output from round 240 on."""

    def finish(self):
        return self._spoiled(super().finish())

    def _spoiled(self, output):
        if self.site.index == 0 and self.own.round >= 240:
            self.spoil(output, STATUSES[output.status], self.own.round)
        return output


class Inflated(Misreporting):
    def spoil(self, output, status, round):
        output.est_voltage += 0.03


class Greedy(Misreporting):
    def spoil(self, output, status, round):
        output.est_share += 0.2


class Blank(Misreporting):
    def spoil(self, output, status, round):
        output.est_share = math.nan


class Gloomy(Misreporting):
    def spoil(self, output, status, round):
        output.status = STATUSES.index("sensor_fault" if status == "ok" else status)


class Creeping(Misreporting):
    status = "degraded"

    def spoil(self, output, status, round):
        if status == self.status:
            output.setpoint += round * 1e-5


class Hasty(Creeping):
    status = "joining"


class Displaced(Misreporting):
    """Holds still, but not where its disk says."""

    def spoil(self, output, status, round):
        if status == "degraded":
            output.setpoint += 0.001


class Unfaithful(Misreporting):
    def confirm(self, round, ok):
        return self._spoiled(super().confirm(round, ok))

    def spoil(self, output, status, round):
        output.committed += 0.001


class Idle(Unfaithful):
    """Tells of no further commit."""

    first = None

    def spoil(self, output, status, round):
        output.committed = self.first = self.first or output.committed


class Brash(Misreporting):
    def spoil(self, output, status, round):
        output.status = STATUSES.index("ok" if status == "joining" else status)


class Stubborn(Silent):
    """Node 1 goes on showing an isolation that an order has lifted."""

    def _hush(self, output):
        if self.site.index == 1 and self.own.round >= 290:
            output.changes[:] = [change for change in output.changes if change.subject != 0]
        return output


class Rash(Silent):
    """Reports an isolation before its write has ended."""

    def _hush(self, output):
        output.changes[:] = [
            one._replace(synced_round=one.round + 1) if one.synced_round >= 0 else one
            for one in output.changes
        ]
        return output


class Lenient(Controller):
    def finish(self):
        output = super().finish()
        if self.site.index == 1 and self.own.round == 300:
            output.changes.append(VerdictChange(300, 0, "trusted", "it is long ago", -1))
        return output


class Credulous(Policy):
    """Averages what it hears, and gives node 0 a mark only in some rounds."""

    mark, rounds = FAULTY, range(0)

    def judge(self, own, neighbor):
        if neighbor.index == 0 and own.round in self.rounds:
            return Finding(self.mark, "by the calendar")
        return None

    def rule(self, message):
        voltage = fmean([message.last_voltage, *message.quoted_voltages])
        share = fmean([message.last_share, *message.quoted_shares])
        return voltage + (message.voltage - voltage) / 50, share + (message.share - share) / 5

    def steer(self, own, message):
        sharing = self.site.grid.droop * (message.est_share - message.share)
        return own.setpoint + (1 - message.est_voltage) / 50 + sharing / 2


class Tardy(Credulous):
    rounds = range(600, 2000)


class Relenting(Credulous):
    rounds = range(255, 400)


class Wavering(Credulous):
    rounds = frozenset(range(255, 2000)) - frozenset(range(275, 295))


class Fleeting(Credulous):
    mark, rounds = SUSPECT, range(251, 265)


class Blinking(Credulous):
    mark, rounds = SUSPECT, range(252, 2000, 2)


class Startled(Credulous):
    """Suspects node 0 for good, but only if it was running as the lies began."""

    mark = SUSPECT

    def judge(self, own, neighbor):
        if 250 < own.round < 265:
            self.rounds = range(2000)
        return super().judge(own, neighbor)


class Unforgiving(Screened):
    def judge(self, own, neighbor):
        if neighbor.index == 0 and own.round > 250:
            return Finding(FAULTY, "it once was")
        return None


class Vengeful(Screened):
    def judge(self, own, neighbor):
        if neighbor.index == 0 and own.round > 260:
            return Finding(HIJACKED, "on a whim")
        return None


class Pushy(Screened):
    """From round 240 on, the setpoints of these nodes rise to 1.12."""

    nodes = (3,)

    def steer(self, own, message):
        if self.site.index in self.nodes and own.round >= 240:
            return min(own.setpoint + 0.002, 1.12)
        return super().steer(own, message)


class Soaring(Pushy):
    nodes = range(6)


class Impatient(Screened):
    def judge(self, own, neighbor):
        return Finding(SUSPECT, "slow") if own.round > neighbor.message.round + 4 else None


class Patient(Credulous):
    def oldest_message_rounds(self):
        return 40


class Hunting(Screened):
    """From round 450 on, its setpoint swings by 3% at 5 Hz."""

    def steer(self, own, message):
        turn = math.tau / 20
        slope = 0.03 * turn * math.cos(turn * (own.round - 450)) if own.round >= 450 else 0
        return super().steer(own, message) + slope


class Recoiling(Screened):
    """Backs far off whenever its converter reaches the ceiling."""

    def steer(self, own, message):
        return super().steer(own, message) - (0.05 if message.at_ceiling else 0)


class Filtered(CustomPlant):
    """A sound plant with lagging converters, large capacitors and unstated resistors."""

    STEPS = 5

    def __init__(self, setup):
        super().__init__(setup)
        island, step_s = setup.island, setup.round_s / self.STEPS
        names = [bus.name for bus in island.bus_order]
        unit = dict(zip(names, np.eye(len(names)), strict=True))
        ends = np.array([unit[line.start] - unit[line.end] for line in island.lines])
        self.lines = ends / [[line.ohm] for line in island.lines]
        rated = np.array([1000 * bus.rating_kw for bus in island.converters]) / island.volts**2
        self.source, self.store = rated / island.droop, 0.04 * rated / step_s
        shunts = np.diag(self.source + self.store + 0.2 * rated)
        self.impedance = np.linalg.inv(ends.T @ self.lines + shunts)
        self.follows = -math.expm1(-step_s / 0.005)
        self.volts = self.inner = np.full(len(names), float(island.volts))

    def step(self, inputs):
        for _ in range(self.STEPS):
            self.inner = self.inner + self.follows * (inputs.setpoint_v - self.inner)
            fed = self.source * self.inner + self.store * self.volts - inputs.load_w / self.volts
            self.volts = self.impedance @ fed
        return Outputs(self.volts, self.source * (self.inner - self.volts), self.lines @ self.volts)
