"""Commissioning: from a scenario to what each controller is told, and to its keys."""

from hashlib import blake2b

from nacl.bindings import crypto_sign_seed_keypair

from gridsieve.census.notice import sign_order
from gridsieve.census.site import Accuracy, Feeder, Grid, Keys, Site
from gridsieve.census.windows import HEARTBEAT
from gridsieve.plant import kron
from gridsieve.scenario.model import Island, Scenario


def sites(scenario: Scenario, island: Island) -> list[Site]:
    """Each controller's site, by index: the island's drawings, without loads or events."""
    ratings = [bus.rating_kw or 0.0 for bus in island.converters]
    index = {bus.name: i for i, bus in enumerate(island.converters)}
    kw_per_siemens = island.volts**2 / 1000
    feeders: list[list[Feeder]] = [[] for _ in ratings]
    for line in island.lines:
        for near, far in ((line.start, line.end), (line.end, line.start)):
            if near in index:
                resistance = line.ohm * ratings[index[near]] / kw_per_siemens
                feeders[index[near]].append(Feeder(index.get(far, -1), resistance))
    sensors = scenario.sensors
    grid = Grid(
        scenario.control.f,
        island.droop,
        Accuracy(
            sensors.voltage_noise,
            sensors.current_noise,
            sensors.voltage_error,
            sensors.current_error,
            sensors.line_error,
        ),
        ratings,
        island.neighbors(),
        feeders,
        (kron(island) * kw_per_siemens).ravel().tolist(),
        int.from_bytes(_derive(b"", island, "phase")) % HEARTBEAT,
    )
    return [Site(grid, i, name) for i, name in enumerate(island.nodes)]


def keys(secret: bytes, island: Island) -> list[Keys]:
    """Each controller's keys, by index. None of them gives away the secret or another's keys."""
    links = island.neighbors()
    pairs = [_key_pair(secret, island, f"node {i}") for i in range(len(links))]
    public = [pair[0] for pair in pairs]
    operator = _key_pair(secret, island, "operator")[0]
    return [
        Keys(
            pairs[i][1],
            [_derive(secret, island, f"link {min(i, j)} {max(i, j)}")[:16] for j in row],
            public,
            operator,
        )
        for i, row in enumerate(links)
    ]


def reinstatement(secret: bytes, island: Island, subject_index: int, round: int) -> bytes:
    """The operator's signed order to trust a cleaned node again."""
    return sign_order(_key_pair(secret, island, "operator")[1], subject_index, round)


def _key_pair(secret: bytes, island: Island, holder: str) -> tuple[bytes, bytes]:
    return crypto_sign_seed_keypair(_derive(secret, island, holder))


def _derive(secret: bytes, island: Island, purpose: str) -> bytes:
    key = blake2b(secret).digest()
    return blake2b(f"{island.name}/{purpose}".encode(), key=key, digest_size=32).digest()
