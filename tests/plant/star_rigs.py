"""An FMU in C, and an island for it."""

import subprocess
import zipfile
from pathlib import Path

import msgspec

import gridsieve

INPUT, FIXED = 'causality="input"', 'causality="parameter" variability="fixed"'
DESCRIPTION = """<fmiModelDescription fmiVersion="2.0" modelName="star" guid="star">
<CoSimulation modelIdentifier="star" canGetAndSetFMUstate="true" canSerializeFMUstate="true"
  canBeInstantiatedOnlyOncePerProcess="true"/>
<UnitDefinitions>
  <Unit name="hW"><BaseUnit kg="1" m="2" s="-3" factor="100"/></Unit>
  <Unit name="K"><BaseUnit K="1"/></Unit>
</UnitDefinitions>
<ModelVariables>{variables}</ModelVariables>
<ModelStructure>
  <Outputs>{outputs}</Outputs><InitialUnknowns>{outputs}<Unknown index="10"/></InitialUnknowns>
</ModelStructure>
</fmiModelDescription>"""


def build_library(folder):
    source = Path(__file__).parent / "star_unit.c"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", folder / "star.so"], check=True)
    return folder / "star.so"


class Star:
    def __init__(self, shell, library):
        self.shell, self.library = shell, library
        self.pack()

    def pack(self, load="load_w", role=INPUT, unit="", start=0):
        rows = [
            (f"{name}[{at + 1}]", first + at, causality, f"Real {more}")
            for name, first, count, causality, more in (
                ("voltage_v", 6, 3, 'causality="output"', ""),
                ("current_a", 9, 3, 'causality="output"', ""),
                ("line_a", 12, 3, 'causality="output"', ""),
                ("derived", 16, 1, 'causality="calculatedParameter" variability="fixed"', ""),
                ("setpoint_v", 0, 3, INPUT, 'start="400"'),
                (load, 3, 3, role, f'start="{start}" {unit}'),
            )
            for at in range(count)
        ]
        rows.append(("watts", 15, FIXED, 'Real start="1"'))
        for at, name in enumerate(("fails_with", "state_bytes", "ends_with")):
            rows.append((name, at, FIXED, 'Integer start="0"'))
        rows.append(("pumps", 3, FIXED, 'Integer start="1" min="1" max="5"'))
        row = '<ScalarVariable name="{}" valueReference="{}" {}><{}/></ScalarVariable>'
        variables = "".join(row.format(*one) for one in rows)
        outputs = "".join(f'<Unknown index="{at}"/>' for at in range(1, 10))
        with zipfile.ZipFile(self.shell.folder / "star.fmu", "w") as file:
            file.write(self.library, "binaries/linux64/star.so")
            text = DESCRIPTION.format(variables=variables, outputs=outputs)
            file.writestr("modelDescription.xml", text)

    def write(self, events=(), islands="a", plant="star.fmu", **parameters):
        island = {
            "volts": 400,
            "plant": plant,
            "plant_options": {"parameters": parameters},
            "buses": [{"name": name, "rating_kw": 20, "load_kw": 4} for name in "xyz"],
            "lines": [{"from": a, "to": b, "ohm": 0.1} for a, b in ("xy", "xz", "yz")],
            "links": [["x", "y"], ["y", "z"], ["x", "z"]],
        }
        tables = {"rounds": 30, "event": events, "island": [island | {"name": n} for n in islands]}
        (self.shell.folder / "star.toml").write_bytes(msgspec.toml.encode(tables))

    def run(self, engine="virtual", expect=0, **scenario):
        self.write(**scenario)
        words = "run", "star.toml", "--out", "o", "--no-report", "--workers", 1, "--engine", engine
        return self.shell(*words, expect=expect).stderr

    def shares(self):
        shares = gridsieve.open_run(self.shell.folder / "o").table("plant")["share"].to_pylist()
        return {round(share, 3) for share in shares}

    def calls(self):
        """By process."""
        calls = {}
        for pid, call in map(str.split, (self.shell.folder / "trace").read_text().splitlines()):
            calls.setdefault(pid, []).append(call)
        return list(calls.values())
