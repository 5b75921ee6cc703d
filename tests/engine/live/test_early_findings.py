"""After a resume, the judge reads the old log at once, and may be quicker than the new cell."""

from queue import SimpleQueue
from unittest.mock import MagicMock

from gridsieve.engine.live import launcher
from gridsieve.records.observations import Thinned


def test_what_the_judge_finds_before_the_first_cell_is_logged_by_that(monkeypatch):
    """It gives each order once, and no other while one is not in the log."""
    host, order = MagicMock(), Thinned(600, 2000, 0)
    found, duties = [[order]], [{}, {}, {0: MagicMock(epoch=1)}]
    cell = MagicMock(duties=duties[-1], inbox=SimpleQueue())

    def next_duties():
        host.seat.ledger.verdict = "the loop ends" if len(duties) == 1 else None
        return duties.pop(0)

    host.seat.duties, host.seat.ledger.verdict = next_duties, None
    host.seat.is_to_conclude.return_value = False
    host.judge.news = lambda: found.pop() if found else []
    monkeypatch.setattr(launcher, "Cell", lambda *_: cell)
    monkeypatch.setattr(launcher, "Outbox", MagicMock())
    monkeypatch.setattr(launcher, "_together", lambda new: [new] if new else [])
    monkeypatch.setattr(launcher, "Helping", lambda _: MagicMock(busy=set))
    launcher._Launcher(host, MagicMock(signalled_at=None, has_notice=lambda: False))._serve()
    assert cell.inbox.get_nowait() == order
