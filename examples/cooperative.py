"""The textbook cooperative secondary controller: `--policy examples/cooperative.py:Cooperative`.

An observer estimates the mean voltage by dynamic consensus, and two PI loops add to the droop
reference: one on that estimate's error, and one on the neighbors' differences in share. It has no
defence, and is not built to keep the promise of range. The gains are per second.
"""

from gridsieve.control.policy import Policy

GAINS = {
    "observer": 10.0,  # of each neighbor's difference
    "leak": 0.5,  # lets the errors that lost messages put into the observers' sum die away
    "voltage_p": 0.05,
    "voltage_i": 4.0,
    "share_p": 0.1,  # this and the next are times the droop
    "share_i": 40.0,
}


class Cooperative(Policy):
    def __init__(self, site, options):
        super().__init__(site, options)
        self.gains = GAINS | options
        self.seconds = site.round_ms / 1000
        self.correction = 0.0  # the observer's integral
        self.proportional = 0.0  # what the two P terms last added to the setpoint

    def rule(self, message):
        """The voltage is the observer's. The share is the node's own, for its neighbors' loops."""
        gaps = sum(theirs - message.last_voltage for theirs in message.quoted_voltages)
        rate = self.gains["observer"] * gaps - self.gains["leak"] * self.correction
        self.correction += self.seconds * rate
        return message.voltage + self.correction, message.share

    def report(self, message):
        shares = [message.share, *message.quoted_shares]
        return message.est_voltage, sum(shares) / len(shares)

    def steer(self, own, message):
        gains, shares = self.gains, message.quoted_shares
        sag = 1.0 - message.est_voltage
        gap = sum(theirs - message.share for theirs in shares) / max(len(shares), 1)
        gap *= self.site.grid.droop
        before, self.proportional = (
            self.proportional,
            gains["voltage_p"] * sag + gains["share_p"] * gap,
        )
        integral = self.seconds * (gains["voltage_i"] * sag + gains["share_i"] * gap)
        return own.setpoint + integral + self.proportional - before
