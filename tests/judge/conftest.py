import pytest
from judge_rigs import TRIAL, Folder, calm, record

pytest.register_assert_rewrite("judge_spoiling")


@pytest.fixture(scope="session")
def sound(tmp_path_factory) -> Folder:
    """The trial run as it was recorded. Tests must not change it."""
    return record(tmp_path_factory.mktemp("judge") / "sound", TRIAL)


@pytest.fixture
def run(sound, tmp_path) -> Folder:
    """A copy to spoil."""
    return sound.copy(tmp_path / "run")


@pytest.fixture(scope="session")
def uneventful(tmp_path_factory) -> Folder:
    return calm(tmp_path_factory.mktemp("judge") / "still", rounds=800)


@pytest.fixture
def still(uneventful, tmp_path) -> Folder:
    """A copy of a run in which nothing happens to the island i, so that a test can add events."""
    return uneventful.copy(tmp_path / "still")
