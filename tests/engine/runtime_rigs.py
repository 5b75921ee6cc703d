"""Small scenarios and virtual runs for the runtime's tests."""

from pathlib import Path

import pyarrow.parquet as pq
from nacl.signing import VerifyKey

from gridsieve import scenario
from gridsieve.control.trust.records import Record
from gridsieve.engine import virtual
from gridsieve.records.info import PublicKeys

A, B, C, D, E = (f"isle/{name}" for name in "abcde")
HIJACK = {"at": 100, "do": "hijack", "nodes": [B], "attack": "constant", "share": 0.0}
RESTLESS = f"{Path(__file__).with_name('restless.py')}:Restless"


def five(*events, rounds=220, **keys):
    """Five converters on a ring, each linked to all the others."""
    names = "abcde"
    island = {
        "name": "isle",
        "buses": [
            {"name": name, "rating_kw": 40, "load_kw": 10 + 4 * i} for i, name in enumerate(names)
        ],
        "lines": [{"from": names[i - 1], "to": names[i], "ohm": 0.05} for i in range(5)],
        "links": [[a, b] for a in names for b in names if a < b],
    }
    return scenario.from_dict({"rounds": rounds, "island": [island], "event": list(events), **keys})


def fleet(count=3, rounds=160, **keys):
    """Generated islands in bad weather, with a fault of most kinds."""
    events = [
        {"at": 60, "do": "hijack", "attack": "random"},
        {"at": 70, "until": 100, "do": "crash", "disk": "damaged"},
        {"at": 80, "until": 110, "do": "pause"},
        {"at": 90, "until": 120, "do": "link", "loss": 0.4, "delay_ms": 30},
        {"at": 95, "until": 105, "do": "cut"},
    ]
    return scenario.from_dict(
        {
            "rounds": rounds,
            "network": {"loss": 0.05, "spike_rate": 0.01, "duplicate": 0.02},
            "island": [{"name": "reef", "count": count, "controllers": 6, "degree": [3, 4]}],
            "event": [{**event, "island": "reef-*", "count": 1} for event in events],
            **keys,
        }
    )


def run(resolved, out, **options):
    out.mkdir(exist_ok=True)
    (out / "scenario.toml").write_text(scenario.dumps(resolved))
    virtual.run(resolved, out, **{"workers": 1, **options})
    return out


def rows(out, table, **wanted):
    found = pq.read_table(out / f"{table}.parquet").to_pylist()
    return [row for row in found if all(row[key] == value for key, value in wanted.items())]


def isolated_in(notices, keys: PublicKeys, observer):
    """Whom the observer's own notices hold isolated, once their signatures are checked."""
    names = list(keys.nodes)
    records = [Record(signed) for signed in notices]
    own = [one for one in records if not one.is_order and names[one.accuser] == observer]
    for record in own:
        VerifyKey(bytes.fromhex(keys.nodes[observer])).verify(record.bare)
    ended = {(one.subject, one.subject_generation) for one in records if one.is_order}
    return {
        names[record.subject]
        for record in own
        if not any(who == record.subject and at > record.subject_generation for who, at in ended)
    }
