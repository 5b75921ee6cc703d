"""A store says which run and node it is of, and no other passes for it."""

import pytest
from gather_rigs import everything, host
from log_rigs import RUN, gathered, image, put_store, save

from gridsieve.errors import InputError
from gridsieve.gathering.gather import gather
from gridsieve.records import log, store
from gridsieve.records.mark import Mark
from gridsieve.runfolder import manifest


def marked(rounds):
    """Host 0's log as this release writes it, and the label that it gives the store of isle/a."""
    segments, run = host(0, rounds, end=None), log.run_id(RUN).hex()
    segments[0].start.mark = Mark(run=run, hosts=["h0", "h1"], version="now")
    return segments, store.label(run, "isle/a")


FOREIGN = pytest.mark.parametrize(
    "other",
    [("another", "isle/a"), (log.run_id(RUN).hex(), "reef/a"), None],
    ids=["another run's", "another node's", "a virtual run's"],
)


@FOREIGN
def test_a_foreign_store_stays_named_although_its_hosts_log_has_grown(tmp_path, other):
    segments, label = marked(range(50))
    put_store(tmp_path, "isle/a", image(40, label=label))
    gathered(tmp_path, segments)
    put_store(tmp_path, "isle/a", image(90, label=store.label(*other) if other else 0))
    gathered(tmp_path, marked(range(60, 100))[0])
    assert "state/isle/a/store" in str(manifest.problems(tmp_path))


@FOREIGN
@pytest.mark.parametrize("where", ["own", "part"])
def test_a_foreign_store_beside_the_runs_own_log_is_refused(tmp_path, other, where):
    own, part = (save(tmp_path / name, marked(range(50))[0]) for name in ("own", "part"))
    put_store(tmp_path / where, "isle/a", image(90, label=store.label(*other) if other else 0))
    before = everything(tmp_path)
    with pytest.raises(InputError, match=f"{where}/state/isle/a/store: .* another run"):
        gather(own, [part])
    assert everything(tmp_path) == before
