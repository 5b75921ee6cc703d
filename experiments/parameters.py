"""Print the table of the controller's free parameters for docs/controller.md."""

import re
from pathlib import Path

from gridsieve.control import params


def free():
    """The name, value and origin of each."""
    source = Path(params.__file__).with_name("params.py").read_text()
    section = source.partition("# Free.")[2].partition("# Derived.")[0]
    found = re.findall(r'^(\w+): Final = (\S+)\n"""(.*?)"""', section, re.M | re.S)
    return [(name, value, " ".join(origin.split())) for name, value, origin in found]


def table():
    rows = [f"| `{name}` | {value} | {origin} |" for name, value, origin in free()]
    return "\n".join(["| parameter | value | origin |", "|---|---|---|", *rows])


if __name__ == "__main__":
    print(table())
