"""What a program does after its last answer. No next question will show if it dies or hangs there.

See journal/after-a-programs-last-answer.md.
"""

import time
from collections.abc import Iterator
from contextlib import suppress

from gridsieve.errors import SimulatorError
from gridsieve.firmware.grace import LOOK_S, Grace
from gridsieve.firmware.program import Pipes
from gridsieve.system import kernel

_LOOPING = 10  # stirrings within its grace


class LastAnswer:
    """A program is done with it once it is back at its input.

    If the kernel does not show it waiting there, it is sent a blank, which is no line yet.
    ``is_dismissed``: the run is over. So it may exit, and it will read on to the end of its input,
    where a blank could upset it. One that goes round a loop may be polling, and then gets none.
    """

    def __init__(self, node: str, pipes: Pipes, *, is_dismissed: bool) -> None:
        self.node, self.pipes = node, pipes
        self._is_dismissed = is_dismissed
        self._grace = Grace(pipes.pid)
        self._has_blank = False
        self._stirrings = _stirrings(pipes) if is_dismissed else 0

    def is_done(self) -> bool:
        """Raises ``SimulatorError`` if it has died, or has had its ``timeout_s``."""
        pipes, has_time = self.pipes, self._grace.goes_on()
        has_reader, state, death = pipes.has_reader(), kernel.condition(pipes.pid)[0], pipes.death()
        if pipes.owes() or not pipes.pid:  # its node has asked again, or never started it
            return True
        if self._has_blank and not pipes.unread_bytes():
            return True
        if death:
            raise death
        if not has_reader:
            is_over = state == "Z" or not has_time
            if is_over and not self._is_dismissed:
                raise pipes.failure("ended or closed its input after its answer")
            return is_over
        if self._has_blank:
            if pipes.has_timed_out():
                limit_s = pipes.program.timeout_s
                raise pipes.failure(f"hangs after its answer: it read no input in {limit_s:g} s")
        elif self._grace.is_at_rest or not has_time:
            waits = _waits(pipes)
            if True in waits or (None in waits and not _tells_of_sleeps(pipes)):
                return True
            if has_time and (self._is_dismissed or None in waits):
                return False
            if self._is_dismissed and _stirrings(pipes) - self._stirrings >= _LOOPING:
                return True
            self._has_blank = pipes.send_blank()
        return False


def failures(answers: list[LastAnswer]) -> Iterator[SimulatorError]:
    """Wait until each is done with or has failed."""
    while answers:
        for answer in answers[:]:
            try:
                if not answer.is_done():
                    continue
            except SimulatorError as error:
                yield SimulatorError(f"{answer.node}: {error}")
            answers.remove(answer)
        if answers:
            time.sleep(LOOK_S)


def _threads(pipes: Pipes) -> list[tuple[int, int]]:
    with suppress(OSError):  # it has been reaped
        return [(pid, one) for pid in kernel.family(pipes.pid) for one in kernel.own_threads(pid)]
    return []


def _waits(pipes: Pipes) -> set[bool | None]:
    """For each of its threads, whether that may be waiting for its input."""
    return {kernel.may_await(*thread, pipes.input) for thread in _threads(pipes)}


def _stirrings(pipes: Pipes) -> int:
    return sum(kernel.stirrings(*thread) for thread in _threads(pipes))


def _tells_of_sleeps(pipes: Pipes) -> bool:
    """Whether the kernel does. The program's keeper has long been asleep."""
    return kernel.sleeps_in(pipes.keeper, pipes.keeper) not in ("", "0")
