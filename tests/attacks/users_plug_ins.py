"""Rules, a detector and attacks, such as users write."""

from statistics import median

from gridsieve.attacks import Attack
from gridsieve.control.baselines import Average
from gridsieve.control.neighbor import HIJACKED, SUSPECT, Finding
from gridsieve.control.sample import Sample
from gridsieve.control.screened import Screened


class Middle(Screened):
    def rule(self, m):
        return (
            0.7 * median([m.last_voltage, *m.quoted_voltages]) + 0.3 * m.input_voltage,
            0.7 * median([m.last_share, *m.quoted_shares]) + 0.3 * m.input_share,
        )


class Coarse(Screened):
    def rule(self, m):
        return tuple(round(value, 4) for value in super().rule(m))


class Leaky(Screened):
    def rule(self, m):
        voltage, share = super().rule(m)
        return 0.9 * voltage + 0.1, 0.9 * share + 0.1 * m.share


class Sleeper(Average):
    """Judges nothing for ``warm_up`` rounds, by the clock or by its own count."""

    def __init__(self, site, options):
        super().__init__(site, options)
        self.heard = [0] * len(site.neighbors)

    def judge(self, own, neighbor):
        self.heard[neighbor.slot] += 1
        age = self.heard[neighbor.slot] if self.options["counts"] else own.round
        if age > self.options["warm_up"] and abs(neighbor.message.est_share - own.est_share) > 0.1:
            return Finding(HIJACKED, "far off")
        return None


class FalseSample(Attack):
    def sense(self, sample):
        assert self.sample is sample and self.round >= self.event.at
        share = sample.share + self.options["by"]
        rest = sample.reference, sample.setpoint, sample.lines
        return Sample(sample.round, sample.voltage, share, *rest)


class Pointing(Screened):
    """A field says which quote its rule takes."""

    def fields(self):
        return ("place",)

    def prepare(self, own, m):
        super().prepare(own, m)
        m["place"] = len(m.quoted) - 1.0

    def rule(self, m):
        if (place := int(m["place"])) < 0:
            return m.input_voltage, m.input_share
        return m.input_voltage, (m.input_share + m.quoted_shares[place]) / 2


class Tabled(Average):
    def judge(self, own, neighbor):
        assert own.round < self.options["rows"]


class Wary(Average):
    def judge(self, own, neighbor):
        if 400 <= own.round < 500 and abs(neighbor.message.est_share - own.est_share) > 0.1:
            return Finding(HIJACKED, "far off")
        return None


class Ammeter(Average):
    def judge(self, own, neighbor):
        sent = neighbor.message
        miss = sent.voltage + self.site.grid.droop * sent.share - sent.setpoint_before
        return Finding(HIJACKED, "off its droop line") if abs(miss) > 0.02 else None


class NoNumber(Attack):
    def command(self):
        return float("nan")


class Useless(Average):
    """It has one check, which never fires in a real run and stops no lie."""

    prepared_in, still = -1, 0

    def fields(self):
        return ("volts",)

    def prepare(self, own, message):
        super().prepare(own, message)
        message["volts"], self.prepared_in = own.volts, own.round

    def judge(self, own, neighbor):
        heard = [one for one in own.neighbors if one.hears_us and not one.message.flags]
        moved = abs(neighbor.message.share - neighbor.previous.share) > 1e-5
        self.still = 0 if moved else self.still + 1
        fires = {
            "order": self.prepared_in == own.round,
            "fields": any(one.message["volts"] == 0 for one in heard),
            "senders": any(one.message.sender != one.index for one in heard),
            "stuck": self.still > 50,
            "long stuck": self.still > 500,
        }
        return Finding(HIJACKED, "it fires") if fires[self.options["check"]] else None


class StuckOrFar(Average):
    def judge(self, own, neighbor):
        sent = neighbor.message
        if sent.share == neighbor.previous.share or abs(sent.est_share - own.est_share) > 0.2:
            return Finding(SUSPECT, "stuck or far")
        return None


class QuietOrFar(Average):
    def __init__(self, site, options):
        super().__init__(site, options)
        self.moved_at = [0] * len(site.neighbors)

    def judge(self, own, neighbor):
        sent, slot = neighbor.message, neighbor.slot
        if abs(sent.share - neighbor.previous.share) > self.site.make.accuracy.current_noise / 2:
            self.moved_at[slot] = own.round
        if own.round - self.moved_at[slot] > 30 or abs(sent.est_share - own.est_share) > 0.2:
            return Finding(SUSPECT, "quiet or far")
        return None


class Resentful(Average):
    """Two lies that pass alone fail together, and it holds that against their sender for long."""

    def __init__(self, site, options):
        super().__init__(site, options)
        self.until = [0] * len(site.neighbors)

    def judge(self, own, neighbor):
        sent, slot = neighbor.message, neighbor.slot
        off = abs(sent.est_share - own.est_share) + 10 * abs(sent.est_voltage - own.est_voltage)
        if own.round > 100 and off > 0.3:
            self.until[slot] = own.round + 100
        return Finding(SUSPECT, "it was far") if own.round < self.until[slot] else None


class Unforgiving(Average):
    def judge(self, own, neighbor):
        sent = neighbor.message
        off = abs(sent.est_share - own.est_share) + 10 * abs(sent.est_voltage - own.est_voltage)
        far = own.round > 100 and off + abs(sent.share - own.sample.share) > 0.3
        return Finding(HIJACKED, "it was far") if far else neighbor.doubt


class PowerOrFar(Average):
    def fields(self):
        return ("power",)

    def prepare(self, own, message):
        super().prepare(own, message)
        message["power"] = message.voltage * message.share

    def judge(self, own, neighbor):
        sent = neighbor.message
        wrong = abs(sent["power"] - sent.voltage * sent.share) > 1e-4
        if own.round > 100 and (wrong or abs(sent.est_share - own.est_share) > 0.1):
            return Finding(SUSPECT, "wrong or far")
        return None
