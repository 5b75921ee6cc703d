"""What a node has said and heard, so that it knows a neighbor's old message under a new date.

A message that is played again whole follows from itself. But its working quotes the receiver,
and no honest node misquotes. That alone is left unpunished, as malware on the receiver's own host
may have sent what is quoted. The sender must also have said the very same before.
"""

from math import nan
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.message import Message
from gridsieve.control.params import NEVER
from gridsieve.control.site import Site, place_of

_HEARD_ROUNDS: Final = 1024
_SAID_ROUNDS: Final = 64  # over the age of any quote in a timely message


@final
class Sayings:
    """A sum of estimates stands for them."""

    def __init__(self, site: Site) -> None:
        self._me, self._neighbors = site.index, site.neighbors
        self._rounds = vec[i64]([NEVER] * _SAID_ROUNDS)
        self._said = vec[float]([nan] * _SAID_ROUNDS)
        self._heard = [vec[float]([nan] * _HEARD_ROUNDS) for _ in site.neighbors]

    def say(self, sent: Message) -> None:
        at = sent.round % _SAID_ROUNDS
        self._rounds[at], self._said[at] = sent.round, sent.est_voltage + sent.est_share

    def hear(self, message: Message) -> bool:
        """Note a message that quotes this node truly. True if it is one of those, dated anew."""
        for at in range(i64(len(message.quoted))):
            round = message.round - message.quoted_ages[at]
            if message.quoted[at] == self._me and self._rounds[round % _SAID_ROUNDS] == round:
                heard = self._heard[place_of(message.sender, self._neighbors)]
                quote = message.quoted_voltages[at] + message.quoted_shares[at]
                words = quote + message.est_voltage + message.est_share + message.setpoint_after
                if quote != self._said[round % _SAID_ROUNDS]:
                    return words in heard
                heard[message.round % _HEARD_ROUNDS] = words
        return False
