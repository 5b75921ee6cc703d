"""Compile the modules that run every round. They are plain typed Python, and work uncompiled."""

from glob import glob

from mypyc.build import mypycify
from setuptools import setup

COMPILED = [
    "plant/[!_]*.py",
    "control/[!_]*.py",
    "runtime/node.py",
    "runtime/weather.py",
    "records/logs.py",
    "engine/virtual/world.py",
]

sources = sorted(path for pattern in COMPILED for path in glob(f"src/gridsieve/{pattern}"))
extensions = mypycify(
    ["--follow-imports=silent", "--ignore-missing-imports", *sources],
    group_name="gridsieve.compiled",
    multi_file=False,
)
for extension in extensions:
    # Neighbors redo each other's arithmetic bit for bit, so no machine may fuse a multiply-add.
    extension.extra_compile_args = [*extension.extra_compile_args, "-ffp-contract=off"]

setup(ext_modules=extensions)
