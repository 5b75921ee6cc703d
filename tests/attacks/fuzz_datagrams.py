"""Coverage-guided fuzzing of the parser, or of whole controllers. Needs ``pip install atheris``.

    PYTHONPATH=src python tests/attacks/fuzz_datagrams.py parser|controller -max_total_time=120

Run it on the uncompiled source, whose branches atheris can see. Further options go to libFuzzer.
"""

import sys
import tempfile
from pathlib import Path

import atheris

with atheris.instrument_imports(include=["gridsieve.control"]):
    import hostile
    from attack_bench import Bench

BENCH = Bench(hostile.SETTING)


def parser(data):
    hostile.parse(data, BENCH.liar.site.grid)


def controller(data):
    source = atheris.FuzzedDataProvider(data)
    rounds = [[]]
    while source.remaining_bytes() and len(rounds) <= 8:
        kind = source.ConsumeIntInRange(0, hostile.KINDS)
        if kind == hostile.KINDS or len(rounds[-1]) == 6:
            rounds.append([])
        else:
            n = source.ConsumeIntInRange(0, 65535)
            rounds[-1].append((kind, n, source.ConsumeBytes(source.ConsumeIntInRange(0, 24))))
    hostile.assault(rounds)


if __name__ == "__main__":
    target = {"parser": parser, "controller": controller}[sys.argv.pop(1)]
    with tempfile.TemporaryDirectory() as corpus:
        for round in BENCH.rounds(0, 30):
            Path(corpus, str(round)).write_bytes(hostile.edited(BENCH, []))
        atheris.Setup([*sys.argv, corpus], target)
        atheris.Fuzz()
