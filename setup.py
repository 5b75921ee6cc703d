"""Compile the modules that run every round. They are plain typed Python, and work uncompiled."""

from glob import glob

from mypyc.build import mypycify
from setuptools import Extension, setup

COMPILED = [
    "plant/[!_]*.py",
    "control/[!_]*.py",
    "runtime/node.py",
    "runtime/weather.py",
    "records/logs.py",
    "records/spool.py",
    "engine/virtual/world.py",
    "engine/live/panel.py",
    "engine/live/rounds.py",
    "engine/live/wires.py",
]

sources = sorted(path for pattern in COMPILED for path in glob(f"src/gridsieve/{pattern}"))
extensions = mypycify(
    # pip builds without the runtime libraries, so the project's strict settings cannot apply here.
    ["--config-file=", "--follow-imports=silent", "--ignore-missing-imports", *sources],
    group_name="gridsieve.compiled",
    multi_file=False,
)
for extension in extensions:
    # Neighbors redo each other's arithmetic bit for bit, so no machine may fuse a multiply-add.
    extension.extra_compile_args = [*extension.extra_compile_args, "-ffp-contract=off"]

udp = Extension("gridsieve.engine.live.udp", ["src/gridsieve/engine/live/udp.c"])
siphash = Extension("gridsieve.control.siphash", ["src/gridsieve/control/siphash.c"])
setup(ext_modules=[*extensions, siphash, udp])
