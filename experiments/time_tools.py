"""Time report, export, compare and sweep on a small and a tenfold input, on two cores.

    python experiments/time_tools.py PATH/TO/gridsieve

The runs are made by the same command, so any version can be timed.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

FLEET = """rounds = {rounds}
[network]
loss = 0.05
spike_rate = 0.01
[[island]]
name = "i"
count = {islands}
[[event]]
at = 300
do = "hijack"
island = "i-*1"
count = 1
attack = "offset"
share = 0.2
[[event]]
at = 600
do = "load"
island = "*"
count = 6
scale = 1.4
"""


def timed(label, *words):
    began = time.monotonic()
    done = subprocess.run(["taskset", "-c", "0,1", command, *words], cwd=home, capture_output=True)
    print(f"{label} {time.monotonic() - began:.2f} s" if done.returncode == 0 else "-", end="; ")


command = str(Path(sys.argv[1]).absolute())
with tempfile.TemporaryDirectory() as home:
    for name, islands, rounds in (
        ("64", 4, 3000),
        ("640", 40, 3000),
        ("64-long", 4, 30_000),
        ("tarnvale", 0, 0),
    ):
        source = f"{name}.toml" if islands else name
        Path(home, f"{name}.toml").write_text(FLEET.format(islands=islands, rounds=rounds))
        made = [command, "run", source, "--engine", "virtual", "--no-report", "--out", f"r{name}"]
        subprocess.run(made, cwd=home, capture_output=True, check=True)
        print(f"\n{name}:", end=" ")
        for tool in ("verify", "report", "export", *["compare"] * (name in ("64", "640"))):
            timed(tool, tool, f"r{name}")
        print(f"page {Path(home, f'r{name}', 'report.html').stat().st_size / 1e6:.2f} MB", end="")
    Path(home, "s.toml").write_text(FLEET.format(islands=2, rounds=700))
    print("\nsweep:", end=" ")
    for seeds, figures in (("4", "--figures"), ("4", "--no-figures"), ("40", "--figures")):
        timed(
            f"{seeds} {figures}",
            "sweep",
            "s.toml",
            "--seeds",
            seeds,
            figures,
            "--out",
            seeds + figures,
        )
    print()
