"""What a node has said, so that it knows its own old words when a neighbor gives them a new date.

A message that is played again whole follows from itself. But its working quotes the receiver,
and no honest node misquotes. A quote that the node never said at all is left alone: malware on
its own host may have sent that, and whoever invents quotes is a forger, whom the gate bounds.
"""

from math import nan
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.message import Message
from gridsieve.control.params import NEVER

_KEPT_ROUNDS: Final = 2048
_DATED_ROUNDS: Final = 64  # it divides that, and is over the age of any quote in a timely message


@final
class Sayings:
    def __init__(self) -> None:
        self._marks = vec[float]([nan] * _KEPT_ROUNDS)  # the sum of the two estimates
        self._rounds = vec[i64]([NEVER] * _DATED_ROUNDS)

    def note(self, sent: Message) -> None:
        self._marks[sent.round % _KEPT_ROUNDS] = sent.est_voltage + sent.est_share
        self._rounds[sent.round % _DATED_ROUNDS] = sent.round

    def redated(self, me: i64, message: Message) -> bool:
        """Whether it quotes this node for one round with the estimates of another."""
        for at in range(i64(len(message.quoted))):
            if message.quoted[at] == me:
                round = message.round - message.quoted_ages[at]
                mark = message.quoted_voltages[at] + message.quoted_shares[at]
                return (
                    self._rounds[round % _DATED_ROUNDS] == round
                    and self._marks[round % _KEPT_ROUNDS] != mark
                    and mark in self._marks
                )
        return False
