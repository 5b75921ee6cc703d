"""What an engine tells its caller while it runs."""

from typing import Protocol, runtime_checkable

from gridsieve.scenario.model import Event


class Progress(Protocol):
    """Every call is made in the caller's own process."""

    def started(self, controllers: int, slowdown: float) -> None:
        """Round 0 is about to begin."""

    def advanced(self, round: int) -> None:
        """This many rounds are done, on average over the islands."""

    def isolated(self, round: int, observer: str, subject: str, reason: str) -> None:
        """An isolation has been synced and has taken effect."""

    def note(self, text: str) -> None:
        """Something that the user should know, as plain text."""


@runtime_checkable
class Injections(Protocol):
    """A progress may have this too."""

    def injected(self, event: Event) -> None:
        """An event has been added to a live run, for a round to come."""


class Silent:
    """The progress of a run that nobody watches."""

    def started(self, controllers: int, slowdown: float) -> None:
        pass

    def advanced(self, round: int) -> None:
        pass

    def isolated(self, round: int, observer: str, subject: str, reason: str) -> None:
        pass

    def note(self, text: str) -> None:
        pass
