"""A host's first question to the others: is there a run to rejoin, or is a new one being called?

This is a state machine without sockets, clock or threads. Its caller keeps putting a question to
each host that is ``asked``, and says what came of it. Times are on this host's monotonic clock.
"""

import math
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

from gridsieve.engine.cluster.client import Refusal, words
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.messages import Status, Welcome
from gridsieve.engine.cluster.rollcall import RollCall
from gridsieve.engine.cluster.saved import Out, Saved
from gridsieve.engine.live.part import Terms
from gridsieve.errors import InputError, SimulatorError

ASKING_S = 1.0  # for answers that a host can do without


class NewRunCalled(InputError):
    """The run that this host has left is over, and host 0 is calling the roll of another."""


class Found(NamedTuple):
    nonce: str
    origin: Out  # host 0's folder
    terms: Terms | None = None  # if the run has started
    epoch: float = 0.0  # then, of the shared clock; minus infinity if the run is over


class Outset(NamedTuple):
    """What a host knows before it asks."""

    hosts: Hosts
    peers: list[int]
    out: Out
    folder: Path  # of its part
    run: str  # of the records in its folders; empty if there are none
    saved: Saved | None
    judged: bool  # it is then refused, unless another host is still in that run
    boot: str
    period: float  # of a round
    has_left: Callable[[Terms, Out], bool]  # that run of that folder, and still has its part


class Joining:
    """``roll_call`` is host 0's, if its folder holds nothing of a run."""

    def __init__(
        self, outset: Outset, roll_call: RollCall | None, turned_away: Iterable[str], now: float
    ) -> None:
        self.asked = sorted({0, *outset.peers} - {outset.hosts.here})
        self.welcomes: dict[int, tuple[Welcome, float]] = {}  # by host, with when each was given
        self._own = outset
        self._roll_call = roll_call
        self._turned_away = turned_away
        self._began = now
        self._troubles: dict[int, OSError] = {}
        self._waited = False

    def question(self, host: int) -> Status:
        return Status(terms=True, waits=host in self.welcomes)

    def welcomed(self, host: int, welcome: Welcome, moment: float) -> None:
        self.welcomes[host] = welcome, moment
        self._troubles.pop(host, None)

    def failed(self, host: int, error: OSError) -> None:
        self._troubles[host] = error

    def decide(self, now: float) -> Found | None:
        """Rejoin a run that has started, else join a new one. None: that is not known yet."""
        spent_s, wait_s = now - self._began, self._own.hosts.wait_s
        if self._own.saved is not None and not self._all_tried() and spent_s < ASKING_S:
            return None
        self._waited = spent_s > wait_s
        found = self._choose()
        if found is None and spent_s > (3 * wait_s if self.is_called() else wait_s):
            raise SimulatorError(self._no_answer())
        return found

    def is_called(self) -> bool:
        """Whether host 0 has answered from a roll call. It then names any host that is missing."""
        return not self._own.run and self._hears_a_call()

    def _hears_a_call(self) -> bool:
        return 0 in self.welcomes and self.welcomes[0][0].calling

    def _all_tried(self) -> bool:
        return len(self.welcomes | self._troubles) == len(self.asked)

    def _choose(self) -> Found | None:
        own, all_tried, roll_call = self._own, self._all_tried(), self._roll_call
        remembered = self._remembered()
        if remembered and remembered[0].epoch == -math.inf:
            return remembered[0]
        if runs := remembered + self._told():  # hosts end each at their own time
            going = [run for run in runs if run.epoch != -math.inf]
            return min(going, key=lambda run: run.epoch, default=runs[0] if all_tried else None)
        if own.judged and all_tried and (self._waited or not self._any_out_of_reach()):
            raise InputError(
                f"{own.out.given}: this folder is not empty, and results are never overwritten. "
                "Name a new one. Or, to rejoin its run, try again once another of its hosts answers"
            )
        if all_tried and own.saved is not None and own.saved.left and self._hears_a_call():
            raise NewRunCalled
        for host, trouble in self._troubles.items():
            if isinstance(trouble, Refusal) and (host == 0 or (trouble.started and all_tried)):
                raise trouble.error()
        if roll_call is not None:
            if roll_call.failure is not None:
                raise SimulatorError(roll_call.failure)
            return Found(roll_call.nonce, roll_call.origin) if roll_call.all_came else None
        if self.is_called() and (chair := self.welcomes[0][0]).nonce:
            return Found(chair.nonce, chair.origin)
        return None

    def _remembered(self) -> list[Found]:
        """The run on this host's own disk, if that is enough to rejoin it."""
        own, saved = self._own, self._own.saved
        if saved is None or own.judged or (saved.left and self._may_be_over()):
            return []
        epoch = -math.inf if saved.ended else saved.epoch
        is_valid = saved.ended or saved.boot == own.boot
        return [Found(saved.terms.nonce, saved.origin, saved.terms, epoch)] * is_valid

    def _told(self) -> list[Found]:
        """What each answer says of a run that this host can rejoin."""
        own, runs, is_first = self._own, [], self._own.hosts.here == 0
        for host, (welcome, moment) in self.welcomes.items():
            terms, position, origin = welcome.terms, welcome.position, welcome.origin
            if terms is None or position is None:
                continue
            if is_first and not own.run and not origin.is_named_by(own.out):
                raise InputError(
                    f"{own.hosts.label(host)} is still part of the run in "
                    f"{origin.absolute}. To rejoin that, give it as --out. For a new run, first "
                    "stop and gather that one, or choose another --port and --data"
                )
            if not own.run and own.has_left(terms, origin):  # a new --out is a new run
                continue
            if is_first and not own.judged:  # only its log can tell whether its own cell is over
                position = min(position, welcome.due)
            # A run that is over has no use for a new host, unless it collects or is waited for.
            if position != math.inf or welcome.gathering or own.saved is not None or is_first:
                epoch = moment - position * own.period
                runs.append(Found(terms.nonce, origin, terms, epoch))
        return runs

    def _may_be_over(self) -> bool:
        """For a host that has left: whether to wait for a new run. Not if it is only cut off."""
        if not self._all_tried() or self._hears_a_call():
            return True
        return not (self._any_out_of_reach() or self._waited)

    def _any_out_of_reach(self) -> bool:
        troubles = self._troubles.values()
        return not all(isinstance(one, ConnectionRefusedError | Refusal) for one in troubles)

    def _no_answer(self) -> str:
        hosts = self._own.hosts
        if self._roll_call is not None:
            return self._roll_call.complaint(None, list(self._turned_away))
        if self._own.run:
            return (
                f"no other host has told this one the run's time in {hosts.wait_s:g} s, which it "
                "needs after a reboot or on an empty disk. Try again, or finish "
                f"the run with `gridsieve gather`. Its records are in {self._own.folder}"
            )
        trouble = words(self._troubles[0]) if 0 in self._troubles else "no new run"
        return f"roll call: {hosts.label(0)}, port {hosts.port}: {trouble} for {hosts.wait_s:g} s"
