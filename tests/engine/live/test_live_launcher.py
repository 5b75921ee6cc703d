"""What a launcher decides for its cells, without a process or a clock."""

from unittest.mock import Mock

import pytest
from live_rigs import scenario

from gridsieve import scenario as scenarios
from gridsieve.engine.live import launcher
from gridsieve.engine.live.cell import Cell
from gridsieve.ledger.entries import Progress
from gridsieve.ledger.member import Duty
from gridsieve.ledger.state import Span
from gridsieve.records.observations import Broken

MODEL = scenarios.loads(scenario(1000, islands=3))
BREAK = Broken(70, "isle-1/2", "isle-1", "safe", "it was unsafe")


def duty(rounds):
    return Duty(1, Span("old", 9, Progress(0, 0, 0, 0, 0, rounds, 0)), [], [], False)


def with_cells(*cells):
    own = launcher._Launcher(Mock(scenario=MODEL), Mock())
    own._cells, own._helping = list(cells), Mock()
    return own


def test_an_island_that_is_behind_is_not_moved_on_to_anothers_round():
    duties = {0: duty(100), 1: duty(400), 2: duty(100)}
    assert [list(cell) for cell in launcher._together(duties)] == [[0, 2], [1]]


def test_a_break_is_reported_once_and_by_the_cell_of_its_island():
    cells = [Cell(Mock(scenario=MODEL), Mock(), {island: duty(100)}) for island in (0, 1)]
    with_cells(*cells)._log(BREAK)
    for cell in cells:
        cell._recorder, cell._dispatcher = Mock(), Mock()
    assert [cell._read_inbox() for cell in cells] == [False, True]
    (first,), (second,) = (cells[1]._reports("running", False) for _ in range(2))
    assert [(one.promise, one.round) for one in first.breaches] == [("safe", 70)]
    assert not second.breaches


@pytest.mark.parametrize(
    ("hangs", "error", "is_confirmed", "is_saved"),
    [
        (False, None, True, True),
        (True, None, True, False),
        (False, OSError(), True, False),
        (False, None, False, False),
    ],
)
def test_all_is_saved_only_if_each_cell_has_logged_its_last_round(
    hangs, error, is_confirmed, is_saved
):
    own = with_cells(Mock(is_alive=lambda: hangs, error=error))
    own._seat.leave.return_value = is_confirmed
    own._leave()
    assert own._has_saved_all == is_saved
