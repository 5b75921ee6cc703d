"""Compile the modules that run every round. They are plain typed Python, and work uncompiled."""

import sys
from glob import glob

from mypyc.build import mypycify
from setuptools import Extension, setup

COMPILED = [
    "plant/[!_]*.py",
    "control/[!_]*.py",
    "runtime/drive.py",
    "runtime/node.py",
    "runtime/store.py",
    "runtime/weather.py",
    "runtime/writers.py",
    "records/logs.py",
    "records/spool.py",
    "engine/virtual/world.py",
    "engine/live/dial.py",
    "engine/live/home.py",
    "engine/live/panel.py",
    "engine/live/relay.py",
    "engine/live/rounds.py",
    "engine/live/wires.py",
]


def compiled() -> list[Extension]:
    sources = sorted(path for pattern in COMPILED for path in glob(f"src/gridsieve/{pattern}"))
    # pip builds without the runtime libraries, so the project's strict settings cannot apply here.
    options = ["--config-file=", "--follow-imports=silent", "--ignore-missing-imports"]
    extensions = mypycify([*options, *sources], group_name="gridsieve.compiled", multi_file=False)
    for extension in extensions:
        # Neighbors redo each other's arithmetic bit for bit, so no machine may fuse a multiply-add.
        # A newer compiler's warning about generated code must not fail an install.
        flags = ["-ffp-contract=off", "-Wno-error"]
        extension.extra_compile_args = [*extension.extra_compile_args, *flags]
    return extensions


# pip runs this file twice for metadata before it builds, and translating to C is slow.
only_metadata = {"egg_info", "dist_info", "sdist"} & set(sys.argv) and "bdist_wheel" not in sys.argv
heap = Extension("gridsieve.engine.live.heap", ["src/gridsieve/engine/live/heap.c"])
udp = Extension("gridsieve.engine.live.udp", ["src/gridsieve/engine/live/udp.c"])
curve = Extension("gridsieve.control.curve", ["src/gridsieve/control/curve.c"])
siphash = Extension("gridsieve.control.siphash", ["src/gridsieve/control/siphash.c"])
setup(
    ext_modules=[*([] if only_metadata else compiled()), curve, heap, siphash, udp],
    options={"build_ext": {"parallel": True}},
)
