"""Why a node was `suspect` or `faulty`. No controller stores that, so the run's tables show it."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from gridsieve import commission
from gridsieve.control.neighbor import BROKEN, EXCLUDED
from gridsieve.control.params import READING_LIFE_ROUNDS
from gridsieve.control.sensing.sensors import droop_room
from gridsieve.control.site import Accuracy, Make
from gridsieve.records.evidence import apart
from gridsieve.runfolder.tables import require_room
from gridsieve.system.unpacking import Allowance
from gridsieve.tools.archive import IslandArchive
from gridsieve.tools.explain.audit import Charges

Row = dict[str, Any]


def grounds(
    archived: IslandArchive, charges: Charges, node: str, reason: str, round: int
) -> list[str]:
    """Sentences on a doubt that a neighbor first held for this reason in this round."""
    if reason == EXCLUDED.reason:
        return _accusers(archived, charges, round)
    sensed = _rows(archived, "plant", node, round)
    site = commission.sites(archived.settings, archived.island)[archived.island.nodes.index(node)]
    errors = _sensor_errors(site.make.accuracy, sensed)
    if reason == BROKEN.reason and (contact := _broken_contact(archived, node, round)):
        return [contact, *errors]
    if reason == BROKEN.reason and site.index >= site.grid.converters:
        words = "A meter doubts a voltage that is dead, never changes or is at odds with its lines."
        return [words, *errors]
    if reason == BROKEN.reason:
        return _droop_line(site.make, sensed) + errors
    claims, own = (_rows(archived, table, node, round) for table in ("claims", "rounds"))
    return _claims(claims, own, sensed) + errors


def _rows(archived: IslandArchive, table: str, node: str, round: int) -> list[Row]:
    """A node's rows in the time for which a doubt lasts. None, if the table is damaged."""
    recent = (pc.field("round") >= round - READING_LIFE_ROUNDS) & (pc.field("round") <= round)
    path = archived.folder.absolute() / f"{table}.parquet"
    allowance = Allowance(path)
    try:
        parts: Iterable[Any] = pq.ParquetDataset(path).fragments
        for part in parts:
            groups = [group.id for group in part.subset(recent).row_groups]
            require_room(Path(part.path), groups, allowance)
        return pq.read_table(path, filters=recent & (pc.field("node") == node)).to_pylist()
    except (OSError, pa.ArrowException):
        return []


def _accusers(archived: IslandArchive, charges: Charges, round: int) -> list[str]:
    def stands(observer: str, since: int) -> bool:
        orders = (each for each in charges.reinstatements if each.observer == observer)
        return since <= round and not any(since < each.order_round <= round for each in orders)

    accusers = {
        each.observer: " (hijacked)" if each.hijacked_observer else ""
        for each in charges.isolations
        if stands(each.observer, each.round or each.found_round or 0)
    }
    listed = ", ".join(name + mark for name, mark in sorted(accusers.items())) or "nobody"
    return [f"With f = {archived.settings.control.f}, the stores hold isolations by {listed}."]


def _broken_contact(archived: IslandArchive, node: str, round: int) -> str:
    for hit in reversed(archived.hits.get(node, [])):
        lately = hit.round <= round and (hit.until or round) >= round - READING_LIFE_ROUNDS
        if lately and hit.do == "sensor" and "contact" in hit.what:
            return (
                f"Its breaker contacts were {hit.kind} from round {hit.round}. A node doubts "
                "contacts that its lines' currents, or the other watchers, contradict."
            )
    return ""


def _droop_line(make: Make, sensed: list[Row]) -> list[str]:
    def miss(row: Row) -> float:
        return float(
            abs(row["sensed_voltage"] + make.droop * row["sensed_share"] - row["setpoint"])
        )

    if not sensed:
        return []
    row = max(sensed, key=miss)
    room = droop_room(make, row["sensed_voltage"], row["sensed_share"])
    words = (
        f"In round {row['round']} its sensors read voltage {row['sensed_voltage']:.4f} and share "
        f"{row['sensed_share']:.4f} at a setpoint of {row['setpoint']:.4f}. That is "
        f"{miss(row):.4f} off its droop line, where healthy sensors stay within {room:.4f}."
    )
    if miss(row) > room:
        return [words]
    return [words, "A node also doubts a reading that never changes, or a smaller miss that lasts."]


def _sensor_errors(accuracy: Accuracy, sensed: list[Row]) -> list[str]:
    words = []
    for name, tolerance in (
        ("voltage", accuracy.voltage_tolerance),
        ("share", accuracy.current_tolerance),
    ):
        pairs = [(row[f"sensed_{name}"], row[name], row["round"]) for row in sensed]
        wrong = [each for each in pairs if abs(each[0] - each[1]) > tolerance(each[0])]
        if wrong:
            read, true, round = wrong[-1]
            words.append(
                f"In round {round} it read {name} {read:.4f} where the plant's was {true:.4f}."
            )
    return words


def _claims(claims: list[Row], own: list[Row], sensed: list[Row]) -> list[str]:
    """The last lie about each of its readings.

    It is no lie to send the newest sample that it has, or at a limit its asked share.
    """
    samples, truth = {row["round"]: row for row in sensed}, {}
    for row in own:
        if sample := samples.get(row["round"] - (row.get("sample_age") or 0)):
            asked = row.get("asked_share")
            truth[row["round"]] = sample if asked is None else sample | {"sensed_share": asked}
    words = {}
    for claim in claims:
        for name in ("voltage", "share") if claim["round"] in truth else ():
            said, read = claim[f"sensed_{name}"], truth[claim["round"]][f"sensed_{name}"]
            if said is not None and said != read:
                claimed, right = apart(said, read)
                words[name] = (
                    f"In round {claim['round']} it claimed to read {name} {claimed}, "
                    f"where its sensor gave {right}."
                )
    return list(words.values())
