"""The unit that a heading or a cell states: of a power, a time, a resistance or anything else."""

import re
import unicodedata
from collections.abc import Iterator
from functools import lru_cache
from typing import Literal, NamedTuple

Quantity = Literal[
    "power", "energy", "current", "fraction", "time", "length", "resistance", "resistance/length",
    "capacitance", "inductance", "inductance/length", "voltage", "frequency", "other", "unknown",
    "power/time",
]  # fmt: skip


class Unit(NamedTuple):
    name: str
    quantity: Quantity
    size: float = 1.0  # in kW, kWh, A, s, km, ohm, F, H, V or Hz


KW_IN = {"w": 0.001, "kw": 1.0, "mw": 1000.0}
SECONDS_IN = {"ns": 1e-9, "us": 1e-6, "ms": 0.001, "s": 1, "min": 60, "h": 3600, "days": 86400}

_PREFIXES = {
    "": 1.0, "k": 1e3, "kilo": 1e3, "m": 1e6, "mega": 1e6, "g": 1e9, "giga": 1e9, "c": 0.01,
    "centi": 0.01, "milli": 1e-3, "u": 1e-6, "μ": 1e-6, "micro": 1e-6, "n": 1e-9, "nano": 1e-9,
}  # fmt: skip
_LARGE, _SIDE = "[kmg]|kilo|mega|giga|milli", "(p|peak|ac|dc|el?|th)?"
_ANY_PREFIX = "peta|tera|giga|mega|kilo|hecto|de[ck]a|deci|centi|milli|micro|nano|pico"
_MULTIPLES = "(hundred|thousand|million)(th)?s|tenths"
_UNITS: list[tuple[str, str, Quantity, float]] = [  # the prefixes that each takes, and its names
    (_LARGE, f"w{_SIDE}|watts?|va", "power", 1e-3),
    (_LARGE, f"(wh|whr|vah){_SIDE}|watthours?", "energy", 1e-3),
    (_LARGE, "j|joules?", "energy", 1 / 3.6e6),
    ("k", "btus?", "energy", 2.93071e-4),
    ("k", "cal", "energy", 1.163e-6),
    ("[km]|kilo|milli", "a|amps?|amperes?", "current", 1),
    ("", "%|percent(age)?|pct", "fraction", 0.01),
    ("", "permille", "fraction", 0.001),
    ("", "pu", "fraction", 1),
    ("[muμn]|milli|micro|nano", "s|secs?|seconds?", "time", 1),
    ("", "mins?|minutes?", "time", 60),
    ("", "h|hrs?|hours?", "time", 3600),
    ("", "d|days?", "time", 86400),
    ("[ckm]|centi|kilo|milli", "m|met(re|er)s?", "length", 1e-3),
    ("k", "ft|feet", "length", 3.048e-4),
    ("", "mi|miles?", "length", 1.609344),
    ("[kmuμ]|kilo|milli|micro", "ohms?", "resistance", 1),
    ("[muμn]|milli|micro|nano", "farads?", "capacitance", 1),
    ("[muμn]|milli|micro|nano", "henr(ys?|ies)", "inductance", 1),
    (f"{_LARGE}|[uμn]|micro", "volts?", "voltage", 1),
    ("k", "v", "voltage", 1),
    ("k|kilo", "hz|hertz", "frequency", 1),
    (_LARGE, "varh?s?", "other", 1),
    ("k", "ah|pa", "other", 1),
    ("kilo|milli", f"amp(ere)?(hr|hour)s?|{_MULTIPLES}", "other", 1),
    ("", "hp|bhp|horsepower|ps|tons?|tr|therms?|mmbtu|mbh|mah|m?bar|psi|lux|rpm|yd", "other", 1),
    ("", r"°\w?|deg[cf]?|(m|ft)[23]|sq(m|ft)", "other", 1),
    (_LARGE, r"(méga)?watt(s|stund|heur|or|uur|tim)\w*|vatios?|ampères?|calories?", "other", 1),
    ("", rf"({_ANY_PREFIX})\w*(watt|amp|ampere|joule|therm|volt|hour)s?", "other", 1),
    (_LARGE, "coulombs?|electronvolts?|ergs|footpounds?", "other", 1),
    ("", "[tp]wh|db[mw]|[kmg]toe|oilequivalent|refrigerationton", "other", 1),
]
_RATIOS: dict[tuple[Quantity, Quantity], tuple[Quantity, float]] = {
    ("power", "power"): ("fraction", 1),
    ("energy", "time"): ("power", 3600),
    ("power", "time"): ("power/time", 1),
    ("resistance", "length"): ("resistance/length", 1),
    ("inductance", "length"): ("inductance/length", 1),
}
# These letters are units only where they are meant to be.
SYMBOLS: dict[Quantity, tuple[str, str]] = {
    "capacitance": ("f", "farad"),
    "inductance": ("h", "henry"),
    "inductance/length": ("h", "henry"),
    "voltage": ("v(?: ?dc)?", "volt"),
    "current": ("a ?dc", "a"),
}
# Without brackets, a word is a unit only where such a quantity could be meant.
_RESISTANCES = ("resistance", "resistance/length", "fraction")
_INDUCTANCES = ("inductance", "inductance/length")
_COULD_BE = {
    "time": ("time",),
    "length": ("length",),
    "power/time": ("power/time",),
    "capacitance": ("capacitance",),
    **dict.fromkeys(_INDUCTANCES, _INDUCTANCES),
    **dict.fromkeys(_RESISTANCES[:2], _RESISTANCES),
}
_OF_A_LOAD = ("power", "energy", "fraction")
_LIKE_POWER = ("power", "energy", "current", "fraction", "voltage", "frequency", "other")
_RESPELLINGS = {  # in this order
    r"(?i:(pea|[bt]an|[rp]ac|stac|par|bloc|truc)k)(?=W)": r"\g<0> ",  # no kW in PeakW
    r"(?<=[^\W_])(?=k[WV])|(?<=[a-z]{2})(?=[A-Z])|(?:(?<=[kM]W)|(?<=Wh))(?=[A-Z][a-z])|_": " ",
    "[\u03a9\u03c9]": "ohm",
    "\u043a\u0412\u0442": "kW",  # in Cyrillic
    "\u041c\u0412\u0442": "MW",
    "\u0412\u0442": "W",
    "(?<=W)[ ·*]?\u0447": "h",
    r"(?i)\b(kilo|mega|giga|milli|micro|[km](?=.(w|va|ohms?)\b))[ -]": r"\1",
    r"(?i)\b([kmg]?w|\w*watt)[ ·*.-](h|hr|hours?)\b": r"\1\2",
    r"(?i)(amp|ampere)[ -](?=(hr|hour)s?\b)": r"\1",
    r"(?i)(\b[km]?(wh?|va)\b.*) per[ -]unit\b": r"\1",  # for each of several devices
    r"(?i)\bp\.? ?u\b\.?|\bper[ -]unit\b": "pu",
    r"(?i)\bper cent": "percent",
    r"(?i)\bbritish thermal unit": "btu",
    r"(?i)\b(foot|electron)[ -](?=pound|volt)": r"\1",
    r"(?i)\b(\w+ of )?oil equivalent": "oilequivalent",
    r"(?i)\btons? of refrigeration|\brefrigeration tons?": "refrigerationton",
    r"(?i)‰|\bper mille\b": "permille",
    r"\bmV\b": "millivolt",
    r"\bw/(o\b| )": "with ",
    r"(?<=W)[ ·*.](s|min|h)\^?[-\u2212]1\b": r"/\1",
    r"(?i) ?/ ?| (per|pro|je) |(?<=ohm) (?=k?m\b)|(?<=ohms) (?=k?m\b)": "/",
    r"(?i) \(per ([^)]+)\)": r"/\1",
    r"[ .·]?m\^?[-\u2212]2": "/m2",
    r"\^": "",
    r"([)\]])(/[\w ]+)": r"\2\1",  # as in "(ohm) per km"
}
_WORD = r"%|(?:m|ft)[23]|°?[^\W\d_]+"
_TERM = re.compile(rf"(?<![^\W\d_])(?:{_WORD})|%")
_PER = re.compile(rf"/(\d*) ?({_WORD})")
_AMOUNT = re.compile(r"(?<![^\W_])[\d.,]*\d[ -]?$")
# These are as often a part of a name, unless they stand alone in brackets or at the heading's end.
_ONLY_ALONE = re.compile(
    r"(?i:[ajv]|[km]a|k?(v|ah|pa|cal)|volt|w[ep]|hp|ps|tr|tons?|var|bar|amp|deg|°\w?|(m|ft)\d)"
    r"|[TP]WH|pwh|DB[MW]|db[mw]"
)
_ONLY_LAST = re.compile(r"g?w|wh|g?va|pu|m|mi|[mg]j|watts?|joules?|volts|therms?")
_QUALIFIER = "avg|average|mean|median|min|max|sum|total|net|peak|[ad]c"  # as may follow a unit
_NO_UNIT = (
    "in|out|el|pv|ev|raw|actual|forecast|measured|hourly|daily|north|south|east|west|[ns][ew]"
)
_KIND = "active|real|apparent|rated|nominal|gross|power|load|unit|per|en"
_END = re.compile(rf"(?i)(\W+({_QUALIFIER}))*\W*([(\[].*)?$")
_BRACKET = r"(?i)[(\[](?!(?:{})\b)\w[^()\[\]]*[)\]]"  # that begins with none of these words
_POWER_OF_TEN = re.compile(r"(?<!\d)10(?:(?:\^|\*\*)[+\u2212-]?\d+|\u207b?[¹²³\u2074-\u2079])")
_STEP = r"0?[.,]0*1|1([,. ]?000)+|1e[+-]?\d+"  # as no rating is written
_NO_COUNT = r"(?<![\W\d]\d)(?<!^\d)"  # before a sign, as in the rating 12x0.5 kW
_SCALED = re.compile(  # as a register's "0.1 kW" or "kW x100"
    rf"(?i)([(\[]|\bin )({_STEP}) ?[kmg]?w"
    rf"|((?<![a-z\d])x|{_NO_COUNT}\u00d7|\u00f7|wh? ?[x*/]|[)\]] ?\*) ?(10+|{_STEP})\b"
    r"(?! ?(m?s|sec\w*|min\w*|h|hrs?|hours?)\b)"
    rf"|{_NO_COUNT}(?<!\d )((?<![a-z])x|[\u00d7*]) ?0[.,]\d"
    rf"|((?<!\d)['\u2019]|[(\[]|\bin |\b[kmg]?wh?[)\],]? |, (?=000 ?[kmg]?w))000\b|\b000s\b"
    rf"|\b({_MULTIPLES}|(hundred|thousand|million) ([kmg]?wh?|\w*watt\w*))\b"
)
_TIMES, _NUMBER = "[x*·\u00d7\u2219\u22c5]", r"\d[\d.,]*(e[+-]?\d+)?"
_FACTOR = re.compile(  # any that shares its brackets with nothing but the unit, which is the @
    rf"(?i)[(\[](({_TIMES} ?{_NUMBER}|{_NUMBER} ?{_TIMES}) ?@|{_NUMBER} ?@/(bit|count|digit|lsb)"
    rf"|@ ?(({_TIMES}|[/\u00f7]) ?{_NUMBER}| ({_STEP})))[)\]]"
)
_MULTIPLE = re.compile(  # what stands before a unit, and may be a word for a number
    rf"(?i)[(\[](?!({_QUALIFIER}|{_NO_UNIT}|{_KIND})\b)[^\W\d_]+\.? ?$"
    r"|(\b(tsd|mio|mrd|mil|mln|\u0442\u044b\u0441|\u043c\u043b\u043d)\.?|[十百千万萬亿億]) ?$"
)
_PLAIN_SCALE = re.compile(  # whether or not the heading has a unit
    rf"(?i)[(\[](({_TIMES}|[/\u00f7]) ?({_STEP}|100+))[)\]]"
    rf"|\b(scal(e|ed|ing)|(?<!power )(?<!load )factor|multipl\w+|divi\w+|gain)( by|[:=])? ?\d"
    rf"|^(p|power|load|value) ?[(\[]{_NUMBER} ?[kmg]?w[)\]]$"  # no name for it to be the rating of
)
_LIKE_A_SYMBOL = re.compile(
    r"\[(?![A-Z][a-z]{3})[^\W\d_]{2,}\]"
    r"|.([a-z]{2}|[a-zμ][A-Z]\w*|\w+/(hr?|s|min|d|m[23]?)|[^\x00-\u024f]{1,4})."
)


@lru_cache
def named(text: str, meant: Quantity = "other") -> Unit | None:
    """The unit that a text is, as a whole."""
    words = _respelled(text, meant).strip("()[] ")
    return next((unit for unit, *span in _terms(words) if span == [0, len(words)]), None)


def without(heading: str) -> Iterator[str]:
    """What is left of a load's heading when the unit that it states is taken off its end."""
    for gap in re.finditer(r"[\s_]+(?!\w$)|(?<![\s_])(?=[(\[])", heading):  # "roof W" is a name
        unit = named(heading[gap.end() :])
        if unit and unit.quantity in _OF_A_LOAD and unit == stated(heading, "power"):
            yield heading[: gap.start()]


def stated(heading: str, meant: Quantity, nameless: bool = False) -> Unit | None:
    """The unit in the heading of a column that is `meant` to hold this quantity.

    One in brackets beats one without, then comes what may be a name, as ``(A)`` may, and last a
    rating, as in ``Pump 5 kW``. Of equals the last counts. A `nameless` heading holds no bus's
    name, so a unit at its end is one.
    """
    words, found = _respelled(_POWER_OF_TEN.sub("1000", heading), meant), []
    scaled = _POWER_OF_TEN.search(heading) or _SCALED.search(words)
    likely = _COULD_BE.get(meant, _LIKE_POWER)
    for unit, start, end in _terms(words):
        before, after, word = words[:start], words[end:], words[start:end].lower()
        if unit.quantity in (meant, *likely[:2]):
            scaled = scaled or _FACTOR.search(f"{before}@{after}") or _MULTIPLE.search(before)
        opens, closes = before.endswith(("(", "[")), after.startswith((")", "]"))
        last, letter = _END.match(after), word.isalpha() and len(word) == 1
        announced = before.lower().endswith((f"{unit.quantity} ", "voltage "))  # as in current_a
        timed = "time" in (meant, unit.quantity)
        subscript = timed or (letter and unit.quantity not in before.lower())  # as in R_d or f_v
        if (
            nameless
            and last
            and before[-1:] in ("", " ")
            and not _AMOUNT.search(before)
            and (unit.quantity == meant or not subscript)
        ):
            found.append((2, unit))
        elif unit.quantity not in likely:
            # A rate without its time, as in (kW per quarter):
            is_part = meant == "power/time" and (opens or unit.quantity == "power")
            if is_part or (opens and closes and not timed and not (letter and meant == "power")):
                found.append((1, unit))
        elif amount := _AMOUNT.search(before):
            rating = unit.quantity in likely[:2] or (word == "%" and before.endswith(" "))
            if rating and meant != "time" and (amount.start() or last):
                found.append((0, unit))
        elif _ONLY_ALONE.fullmatch(words[start:end]):
            if (opens and closes) or (last and announced and unit.quantity != "power"):
                found.append((1, unit))
        elif opens or closes:
            found.append((2 if letter and meant == "power" else 3, unit))
        elif last or announced or not _ONLY_LAST.fullmatch(word):
            found.append((2, unit))
    harmless = "utc|gmt|local|unix|epoch" if meant == "time" else f"{_QUALIFIER}|{_NO_UNIT}"
    for bracket in re.findall(_BRACKET.format(harmless), words):
        if meant == "time" or (not named(bracket) and _LIKE_A_SYMBOL.fullmatch(bracket)):
            found.insert(0, (1, Unit(bracket[1:-1], "unknown")))
    best = [unit for rank, unit in found if rank == max(found)[0]]
    if (
        (best and scaled)
        or _PLAIN_SCALE.search(words)
        or (meant == "time" and len({u.size for u in best}) > 1)
    ):
        return Unit(heading, "unknown")
    return best[-1] if best else None


def _respelled(text: str, meant: Quantity) -> str:
    words = unicodedata.normalize("NFKC", text).strip()
    if meant != "power/time":
        words = re.sub(r"(?<=W) ?/ ?(?=\d+ ?min)", ", ", words)  # a mean over that time
    for spelling, usual in _RESPELLINGS.items():
        words = re.sub(spelling, usual, words)
    if symbol := SYMBOLS.get(meant):
        words = re.sub(rf"(?i)\b(?:([kmuμn]) ?)?{symbol[0]}\b", rf"\1{symbol[1]}", words)
    return words


def _terms(words: str) -> Iterator[tuple[Unit, int, int]]:
    """Each unit among the words, with its start and its end."""
    end = 0
    for term in _TERM.finditer(words):
        if term.start() < end or not (unit := _simple(term[0])):
            continue
        end = term.end()
        if (per := _PER.match(words, end)) and (under := _simple(per[2])):
            quantity, factor = _RATIOS.get((unit.quantity, under.quantity), ("other", 1))
            size, end = factor * unit.size / under.size / (int(per[1] or 1) or 1), per.end()
            unit = Unit(unit.name + per[0].lower(), quantity, size)
        yield unit, term.start(), end


def _simple(word: str) -> Unit | None:
    for prefixes, names, quantity, size in _UNITS:
        if found := re.fullmatch(f"({prefixes}|)(?:{names})", word.lower()):
            # Lower case often stands for MW too, but nobody writes mW for it.
            milli = quantity not in ("power", "energy", "other") or re.match("m[WJ]", word)
            prefix = "milli" if milli and found[1] == "m" else found[1]
            name = word if re.match("m[WJ]", word) else word.lower()
            return Unit(name, quantity, size * _PREFIXES[prefix])
    return None
