"""Sign each message's estimates, and make each quote carry that signature.

    python -m experiments.signed_quotes

The scheme runs beside the controllers, on the datagrams that they really exchange. It counts its
own bytes and time, and the liars against whom it would have given a neighbor proof.
"""

import struct
import tempfile
import time
from collections import Counter
from functools import cache
from hashlib import sha256
from pathlib import Path

from librt.vecs import vec
from mypy_extensions import i64
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey

from gridsieve import api
from gridsieve.attacks.stealth import Stealth
from gridsieve.control.message import decode_message
from gridsieve.control.seal import SIGNATURE_BYTES
from gridsieve.engine import virtual
from studies import stealth
from studies.trials import WEATHER, Plan, table

CLAIM = struct.Struct("<qdd")  # a round, and the estimates of that round
ROUNDS = 500


class Tightlipped(Stealth):
    """Tells everybody the same, and quotes nobody but the receiver, as if the rest were lost."""

    lie = None

    def plan(self, truth):
        super().plan(truth)
        self.lie = None

    def tell(self, slot, packet, estimates, readings):
        message, receiver = packet.message, self.site.neighbors[slot]
        kept = [i for i, node in enumerate(message.quoted) if node == receiver]
        message.quoted = vec[i64]([receiver for _ in kept])
        message.quoted_ages = vec[i64]([message.quoted_ages[i] for i in kept])
        message.quoted_voltages = vec[float]([message.quoted_voltages[i] for i in kept])
        message.quoted_shares = vec[float]([message.quoted_shares[i] for i in kept])
        self.lie = self.lie or estimates
        return super().tell(slot, packet, self.lie, readings)

    def tamper(self, slot, packet):
        if self.site.neighbors[slot] in self.accomplices:
            return []
        return super().tamper(slot, packet)


class Notary:
    def __init__(self, scenario):
        self.nodes = scenario.islands[0].nodes
        self.keys = {node: SigningKey(sha256(node.encode()).digest()) for node in self.nodes}
        self.sign = cache(self._sign)
        self.verify = cache(self._verify)
        self.received = {}  # signatures, by who holds them, who made them, and the claim
        self.seen = {}  # claims, by who saw them, who made them, and the round
        self.convicted = set()
        self.costs = Counter()

    def _sign(self, node, claim):
        began = time.thread_time()
        signature = self.keys[node].sign(claim).signature
        self.costs.update(sign=time.thread_time() - began)
        return signature

    def _verify(self, checker, node, claim, signature):
        """Each checker pays for a signature once, however often it sees it."""
        began = time.thread_time()
        try:
            self.keys[node].verify_key.verify(claim, signature)
        except BadSignatureError:
            return False
        self.costs.update(verify=time.thread_time() - began, checks=1)
        return True

    def _note(self, checker, node, claim):
        if self.seen.setdefault((checker, node, claim[:8]), claim) != claim:
            self.convicted.add(node)

    def tap(self, round, sender, receiver, datagram):
        message = decode_message(datagram)
        added = SIGNATURE_BYTES * (1 + len(message.quoted))
        self.costs.update(datagrams=1, plain=len(datagram), added=added)
        claim = CLAIM.pack(message.round, message.est_voltage, message.est_share)
        signature = self.received[receiver, sender, claim] = self.sign(sender, claim)
        self.verify(receiver, sender, claim, signature)
        self._note(receiver, sender, claim)
        for i, index in enumerate(message.quoted):
            node, then = self.nodes[index], message.round - message.quoted_ages[i]
            if node == receiver:
                continue  # it knows what it said
            claim = CLAIM.pack(then, message.quoted_voltages[i], message.quoted_shares[i])
            shown = self.received.get((sender, node, claim), bytes(SIGNATURE_BYTES))
            if self.verify(receiver, node, claim, shown):
                self._note(receiver, node, claim)
            else:
                self.convicted.add(sender)


def trial(job):
    seed, degree, attack = job
    hijack = {"at": 250, "do": "hijack", "island": "*", "count": 3}
    scenario = api.build(
        {
            "seed": seed,
            "rounds": ROUNDS,
            "network": WEATHER,
            "island": [{"degree": degree}],
            "event": [hijack | attack] if attack else [],
        }
    )
    notary = Notary(scenario)
    with tempfile.TemporaryDirectory() as plain, tempfile.TemporaryDirectory() as tapped:
        verdict = api.run(scenario, plain, engine="virtual", workers=1, report=False).verdict
        virtual.run(scenario, Path(tapped), workers=1, tap=notary.tap)
    liars = {liar.node for liar in verdict.liars}
    notary.costs.update(
        base=verdict.cpu_us_per_controller_round,
        liars=len(liars),
        isolated=sum(liar.isolated_by > 0 for liar in verdict.liars),
        left_out=sum(liar.left_out_by > 0 for liar in verdict.liars),
        convicted=len(notary.convicted & liars),
        slandered=len(notary.convicted - liars),
    )
    return notary.costs


def main():
    plan = Plan()
    seeds = plan.seeds(6)

    def total(degree, attack):
        return sum(plan.each(trial, [(seed, degree, attack) for seed in seeds]), Counter())

    rows = []
    for degree in (3, [3, 6], 6):
        costs, rounds = total(degree, None), len(seeds) * 16 * ROUNDS
        sizes = [round(costs[key] / costs["datagrams"]) for key in ("plain", "added")]
        times = [round(1e6 * costs[key] / rounds) for key in ("sign", "verify")]
        checks = f"{costs['checks'] / rounds:.1f}"
        rows.append([degree, *sizes, round(costs["base"] / len(seeds)), checks, *times])
    table(["degree", "bytes", "added", "µs a round", "checks", "µs to sign", "µs to check"], rows)
    attacks = {
        "forge": {"attack": "forge", "share": 0.9},
        "probe": {"attack": "probe"},
        "stealth": {"attack": "stealth"},
        "stealth, adapted": {"attack": f"{__file__}:Tightlipped"},
    }
    counts = ("liars", "isolated", "left_out", "convicted", "slandered")
    totals = {name: total([3, 6], attack) for name, attack in attacks.items()}
    table(["attack", *counts], ([name, *map(t.__getitem__, counts)] for name, t in totals.items()))
    attacked = [
        stealth.scenario_for(name, shape, seed, 0, attack)
        for name, attack in list(attacks.items())[2:]
        for shape in stealth.SHAPES
        for seed in seeds
    ]
    stealth.summarize("attack", stealth.compare(plan, attacked), lambda scenario: scenario.name)


if __name__ == "__main__":
    main()
