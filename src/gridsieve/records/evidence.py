"""What the stores hold, in any format, and the words that the readers of all formats share."""

from typing import Literal, NamedTuple, Protocol

from msgspec import Struct

Outcome = Literal["proven", "refuted", "no_proof", "observers_word", "needs_plugin", "later_law"]
Estimates = tuple[float, float]  # voltage, share

OUTCOMES: dict[Outcome, str] = {
    "proven": "The proof was redone from the stored message, and it holds.",
    "refuted": "The proof was redone from the stored message, and it FAILS.",
    "no_proof": "This is the policy's judgment and no proof, so there is nothing to redo.",
    "observers_word": "The run folder does not hold what it would take to check that.",
    "needs_plugin": "Redoing the update would run the plug-in policy, so it was not redone.",
    "later_law": "This version does not know that run's law, so the proof was not redone.",
}


class Claim(Struct, frozen=True):
    """An estimate as the subject sent or quoted it, beside the right value if that is known."""

    quantity: str
    claimed: float
    expected: float | None


class Evidence(Struct, frozen=True):
    outcome: Outcome
    words: str
    claims: list[Claim] = []


class Accusation(NamedTuple):
    """A signed isolation whose signature is good."""

    signed: bytes
    observer: int
    subject: int
    round: int  # whoever held the key chose this
    since: int  # the round of the last order for either node that it follows, or -1
    key_since: int | None  # the same for the observer's key; None if orders changed no keys
    reason: str
    evidence: tuple[bytes, ...]


class StoredOrder(NamedTuple):
    """The operator's order to reinstate a node, as one store holds it."""

    signed: bytes  # the record that holds it
    cleaned: int
    round: int


class StoredRecords(NamedTuple):
    """What one store holds."""

    accusations: dict[bytes, Accusation]
    orders: list[StoredOrder]
    problems: list[str]


class Reader(Protocol):
    """Reads one island's records of one format. It never loads a plug-in."""

    def stored(self, holder: int, stored: list[bytes]) -> StoredRecords: ...

    def examine(self, accusation: Accusation) -> Evidence: ...


def estimates(round: int, said: Estimates, outcome: Outcome) -> Evidence:
    """The account of a message that shows nothing by itself."""
    words = f"In round {round} it claimed voltage {said[0]:.6g} and share {said[1]:.6g}."
    return Evidence(
        outcome, words, [Claim("voltage", said[0], None), Claim("share", said[1], None)]
    )


def contrast(sentence: str, claimed: Estimates, expected: Estimates) -> Evidence | None:
    """A proof if the two differ. ``sentence`` has a {} for each, as in "voltage 1 and share 0"."""
    pairs = zip(("voltage", "share"), claimed, expected, strict=True)
    wrong = [(name, said, right) for name, said, right in pairs if said != right]
    shown = [[f"{name} {digits}" for digits in apart(said, right)] for name, said, right in wrong]
    if not wrong:
        return None
    sides = [" and ".join(side) for side in zip(*shown, strict=True)]
    before, between, after = sentence.split("{}", 2)
    words = f"{before}{sides[0]}{between}{sides[1]}{after}"
    return Evidence("proven", words, [Claim(*each) for each in wrong])


def outside_gate(
    round: int, said: Estimates, gate: tuple[float, ...], observer: str
) -> Evidence | None:
    """A proof if an estimate misses the gate: low and high voltage, low and high share."""
    for name, value, low, high in zip(
        ("voltage", "share"), said, gate[::2], gate[1::2], strict=True
    ):
        if not low <= value <= high:
            claimed, least, most = apart(value, low, high)
            words = (
                f"In round {round} it claimed {name} {claimed}. That should have been from "
                f"{least} to {most}, as {observer} had asked, or else withheld."
            )
            return Evidence("proven", words, [Claim(name, value, None)])
    return None


def apart(*values: float) -> list[str]:
    """The numbers with enough digits to tell them apart: a lie may be in the last bit."""
    for digits in range(6, 17):
        shown = [f"{value:.{digits}g}" for value in values]
        if len(set(shown)) >= len(set(values)):
            return shown
    return [repr(value) for value in values]
