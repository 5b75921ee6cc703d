import pytest
from report_rigs import HIJACK, island, run


@pytest.fixture(scope="session")
def attacked(tmp_path_factory):
    """``isle/a`` lies from round 60, ``isle/c`` has a dead sensor for a while, and ``calm`` is."""
    return run(
        tmp_path_factory.mktemp("attacked") / "run",
        HIJACK,
        {
            "at": 130,
            "until": 170,
            "do": "sensor",
            "nodes": ["isle/c"],
            "sensor": "voltage",
            "fault": "dead",
        },
        {"at": 230, "until": 260, "do": "crash", "nodes": ["isle/e"]},
        islands=[island("calm"), island()],
    )
