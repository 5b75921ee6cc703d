"""The words in which a table or a graph says whether something is in service."""

from gridsieve.scenario.tables.cells import tidy

KEYS = {  # with the other headings that they go by
    "in_service": ("status", "state", "active", "closed", "enabled", "br_status"),
    "out_of_service": ("open", "normally_open", "disabled"),
}
_YES = ("1", "1.0", "true", "yes", "y", "x")
_EITHER = ("on", "off")  # under a heading such as `disabled`, of the flag or of the equipment
_NO = ("0", "0.0", "false", "no", "n")
_IN_SERVICE = ("closed", "on", "in", "in service", "active", "up")
_OUT_OF_SERVICE = ("open", "off", "out", "out of service", "inactive", "down")


def is_on(key: str, cell: str) -> bool | None:
    """Whether a cell under this key says "in service". None if it says neither."""
    word = tidy(cell)
    if key == "out_of_service" and word in _EITHER:
        return None
    yes, no = ((*_NO, ""), _YES) if key == "out_of_service" else (_YES, _NO)
    if word in yes or word in _IN_SERVICE:
        return True
    return False if word in no or word in _OUT_OF_SERVICE else None
