"""The columns that describe one converter, battery, capacitor or cable, and the unit of each.

A column that states another unit of the same quantity is converted.
"""

import re

from gridsieve.scenario.tables.cells import plain
from gridsieve.scenario.tables.units import Unit

_FRACTION = Unit("%", "fraction"), ("pu", "percent", "pct")
_MILLISECONDS = Unit("ms", "time", 0.001), ("s", "us", "μs")
_HERTZ = Unit("hz", "frequency"), ("khz",)
_FRACTIONS = (
    *("droop", "droop_error", "voltage_noise", "current_noise", "voltage_error", "current_error"),
    *("initial_soc", "min_soc", "round_trip_efficiency", "shed_below", "trip_above"),
)
FLAGS = ("mppt", "standby")
_TIMES = ("lag_ms", "droop_filter_ms", "shed_after_ms", "reconnect_after_ms", "trip_after_ms")

# By key: its unit, and others that its heading may have in place of that.
OF_BUSES: dict[str, tuple[Unit, tuple[str, ...]]] = {
    **dict.fromkeys(_FRACTIONS, _FRACTION),
    **dict.fromkeys(_TIMES, _MILLISECONDS),
    **dict.fromkeys(("voltage_loop_hz", "integral_hz", "current_loop_hz"), _HERTZ),
    "resolution_v": (Unit("v", "voltage"), ("mv",)),
    "resolution_a": (Unit("a", "current"), ("ma",)),
    "capacity_kwh": (Unit("kwh", "energy"), ("wh", "mwh")),
    "ramp_kw_per_s": (
        Unit("kw/s", "power/time"),
        tuple(
            f"{w}{per}{time}"
            for w in ("kw", "mw")
            for per in ("/", " per ")
            for time in ("s", "min")
        ),
    ),
    "capacitance_mf": (Unit("mf", "capacitance", 1e-3), ("f", "uf", "μf")),
}
OF_LINES: dict[str, tuple[Unit, tuple[str, ...]]] = {
    "inductance_uh": (Unit("uh", "inductance", 1e-6), ("h", "mh", "μh")),
    "uh_per_km": (Unit("uh/km", "inductance/length", 1e-6), ("uh/km", "μh/km", "mh/km")),
    "max_a": (Unit("a", "current"), ("ka",)),
    "trip_after_ms": _MILLISECONDS,
}
_STEMS = {"uh_per_km": "inductance", "ramp_kw_per_s": "ramp"}
_NAMES = {
    "capacity_kwh": (
        *("battery", "storage"),
        *(f"{word} capacity" for word in ("battery", "storage", "energy", "usable")),
    ),
    "ramp_kw_per_s": ("ramp rate",),
}
_CHARGE = re.compile(
    r"(?i)(?<![a-z])soc(?![a-z])|(?-i:[a-z]S[oO]C)|(initial|start|battery|state.?of).?charge"
    r"|^charge\W*(level|%|$)"
)
_SIZE = re.compile("[km]wh|(battery|storage|energy)(capacity|size)|^(maxhours|enom|durationh)")
UNITS = {key: unit for key, (unit, _) in (OF_BUSES | OF_LINES).items()}
SIZES = (
    "capacity_kwh",
    "capacitance_mf",
    "ramp_kw_per_s",
)  # of several things at one bus, these add up


def headings(keys: dict[str, tuple[Unit, tuple[str, ...]]]) -> dict[str, tuple[str, ...]]:
    """The other headings that each key goes by."""
    return {
        key: (
            *(f"{_STEMS.get(key, key.removesuffix(unit.name))} {other}" for other in others),
            *(f"{name} {one}" for name in _NAMES.get(key, ()) for one in (unit.name, *others)),
        )
        for key, (unit, others) in keys.items()
    }


def stored_energy(heading: str, unit: Unit | None) -> str | None:
    """The key that a column may stand for, if it seems to say what a battery holds."""
    if unit and (unit.quantity == "energy" or unit.name.endswith("ah")):
        return "capacity_kwh"
    if unit and unit.quantity not in ("fraction", "time", "unknown"):
        return None
    if _CHARGE.search(heading):
        return "initial_soc"
    return "capacity_kwh" if _SIZE.search(plain(heading)) else None
