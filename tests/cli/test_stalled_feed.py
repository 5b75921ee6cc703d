"""A pipe's reader that has stopped holds up nothing."""

import json
import os
from threading import Event, Thread
from types import SimpleNamespace

import pytest

from gridsieve import scenario as scenarios
from gridsieve.cli import feeds
from gridsieve.records.observations import Isolated

LINES = 3000  # far more than a pipe holds


@pytest.mark.parametrize("resumes", [False, True])
def test_it_gets_whole_lines_and_all_of_them_if_it_resumes(tmp_path, monkeypatch, resumes):
    monkeypatch.setattr(feeds, "READER_S", 30.0 if resumes else 0.1, raising=False)
    os.mkfifo(pipe := tmp_path / "pipe")
    model = scenarios.loads('[[island]]\nname = "a"\ncontrollers = 6')
    feed = feeds.Feeds(model, tmp_path / "out", 1, False)
    news = [Isolated(round, "a/0", "a/1", "wrong result") for round in range(LINES)]
    with open(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)) as reader:
        feed.write_to(pipe)
        os.set_blocking(reader.fileno(), True)
        writer = Thread(target=lambda: (feed.tell(news), feed.close()), daemon=True)
        writer.start()
        if not resumes:
            writer.join(10)
            assert not writer.is_alive()
        rounds = [json.loads(line)["round"] for line in reader]
    assert rounds == [*range(LINES if resumes else len(rounds))] != []


@pytest.mark.parametrize("recovers", [False, True])
def test_nor_does_a_disk_that_hangs(tmp_path, monkeypatch, recovers):
    monkeypatch.setattr(feeds, "READER_S", 30.0 if recovers else 0.1)
    model = scenarios.loads('[[island]]\nname = "a"\ncontrollers = 6')
    feed = feeds.Feeds(model, tmp_path, 1, False)
    feed.write_to(tmp_path / "feed.jsonl")
    mended, written = Event(), []

    def write(data):
        assert mended.wait(60)
        written.extend(json.loads(line)["round"] for line in data.splitlines())
        return len(data)

    with open(os.devnull) as ready:
        feed._file = SimpleNamespace(write=write, close=ready.close, fileno=ready.fileno)
        for round in 1, 2:
            feed.tell([Isolated(round, "a/0", "a/1", "wrong result")])
        if recovers:
            mended.set()
        feed.close()
    assert written == [1, 2] * recovers
    mended.set()


def test_the_timeout_ends_the_wait_for_a_reader_that_never_comes(shell):
    os.mkfifo(shell.folder / "pipe")
    with shell.start("run", "small.toml", "--feed=pipe", "--timeout=0.5", "--out=run") as command:
        try:
            said = command.communicate(timeout=60)[1]
        finally:
            command.kill()
    assert (command.returncode, "--timeout of 0.5 s ran out" in said) == (3, True)
