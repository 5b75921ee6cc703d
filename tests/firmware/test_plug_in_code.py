"""A run uses the code, the globals and the options that the user has at the call."""

import shutil
import subprocess
import sys
import textwrap
import zipfile
from importlib.util import find_spec

import pytest

ENGINES = ["virtual", pytest.param("live", marks=pytest.mark.serial)]
DETECTOR = """
from gridsieve.control.screened import Screened

LIMIT = 1.0

class Mine(Screened):
    FACTOR = 1

    def judge(self, own, neighbor):
        own.record("limit", self.FACTOR * LIMIT)
"""
PRELUDE = """
import importlib, sys
from pathlib import Path
import gridsieve

TABLES = {"rounds": 40, "island": [{"name": "isle", "controllers": 4}]}

def used(policy, **more):
    run = gridsieve.run(gridsieve.build(TABLES | more, policy=policy), engine=ENGINE)
    return run.table("scores")["value"].unique().to_pylist()

def edit(name, old, new):
    Path(name).write_text(Path(name).read_text().replace(old, new))
"""


@pytest.fixture
def script(tmp_path):
    """Runs the parts as a user's script, beside ``detector.py``. Gives what it prints."""
    (tmp_path / "detector.py").write_text(DETECTOR)

    def run(*parts, engine="virtual"):
        text = "\n".join([f"ENGINE = {engine!r}", PRELUDE, *map(textwrap.dedent, parts)])
        (tmp_path / "main.py").write_text(text)
        done = subprocess.run(
            [sys.executable, "-B", "main.py"], cwd=tmp_path, text=True, capture_output=True
        )
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    return run


@pytest.mark.parametrize("engine", ENGINES)
def test_a_cells_class_sees_its_globals_as_they_are_and_is_left_alone(script, engine):
    body = """
        first = used(Mine)
        LIMIT = 2.0
        print(first, used(Mine), Mine.judge.__globals__ is globals())
    """
    assert script(DETECTOR, body, engine=engine) == "[1.0] [2.0] True"


@pytest.mark.parametrize("engine", ENGINES)
def test_an_imported_class_runs_as_it_is_in_memory(script, engine):
    body = """
        import detector
        detector.LIMIT, detector.Mine.FACTOR = 2.0, 3
        edit("detector.py", "1.0", "7.0")
        edit("detector.py", "* LIMIT", "+ LIMIT")
        print(used(detector.Mine), used(importlib.reload(detector).Mine))
    """
    assert script(body, engine=engine) == "[6.0] [8.0]"


def test_a_scenario_keeps_the_globals_that_it_was_built_with_and_changes_none(script):
    body = """
        import detector
        scenario = gridsieve.build(TABLES, policy=detector.Mine)
        detector.LIMIT = 2.0
        print(gridsieve.run(scenario, engine=ENGINE).table("scores")["value"][0], detector.LIMIT)
    """
    assert script(body) == "1.0 2.0"


REFLECTIVE = """
import enum, pickle

class Signal(enum.Enum):
    SHARE = 1

CHECKS = []

class Check:
    def __init_subclass__(cls):
        CHECKS.append(cls)

class Gap(Check):
    pass

class Reflective(Screened):
    def judge(self, own, neighbor):
        same = pickle.loads(pickle.dumps(Signal.SHARE)) is Signal.SHARE
        own.record("sum", 10 * same + len(CHECKS) + globals()["LIMIT"])
"""


@pytest.mark.parametrize("engine", ENGINES)
def test_an_imported_class_is_its_modules_own_and_no_copy(script, tmp_path, engine):
    (tmp_path / "detector.py").write_text(DETECTOR + REFLECTIVE)
    assert script("import detector; print(used(detector.Reflective))", engine=engine) == "[12.0]"


def test_a_cells_class_is_itself_on_the_virtual_engine(script):
    assert script(DETECTOR, REFLECTIVE, "print(used(Reflective))") == "[12.0]"


@pytest.mark.serial
def test_a_cells_struct_keeps_its_constants_and_options(script):
    body = """
        import msgspec, typing

        class Step(msgspec.Struct, tag="step", frozen=True):
            by: float = 5
            PERCENT: typing.ClassVar[float] = 0.5

        class Stepping(Screened):
            def judge(self, own, neighbor):
                (step,) = {msgspec.convert({"type": "step", "by": 3}, Step)}
                own.record("step", step.by * step.PERCENT + len(msgspec.to_builtins(step)))

        print(used(Stepping))
    """
    assert script(DETECTOR, body, engine="live") == "[3.5]"


def test_a_class_whose_module_holds_a_c_library_is_imported(script):
    body = """
        edit("detector.py", "* LIMIT", "* libc.abs(-7)")
        edit("detector.py", "LIMIT = 1.0", "import ctypes; libc = ctypes.CDLL(None)")
        import detector
        print(used(detector.Mine))
    """
    assert script(body) == "[7.0]"


@pytest.mark.serial
def test_a_module_that_loads_a_c_library_on_first_use_loads_it_again(script, tmp_path):
    lazy = f"import ctypes{LOADERS['flag']}"
    (tmp_path / "detector.py").write_text(DETECTOR.replace("* LIMIT", "* library().abs(-7)") + lazy)
    body = "import detector; detector.library(); print(used(detector.Mine))"
    assert script(body, engine="live") == "[7.0]"


MODES = """
import threading

class Mode:
    calls = 0

STRICT = ACTIVE = Mode()
LOOSE = Mode()
MODES = [STRICT, LOOSE]
GUARDED = Mode()
GUARDED.lock, GUARDED.limits = threading.Lock(), {"lock": threading.Lock(), "most": 1}
"""
# The class as a live run's processes get it: from its file, in a new interpreter.
ELSEWHERE = """
import subprocess

def elsewhere(policy):
    spec = gridsieve.build(TABLES, policy=policy).control.policy
    code = f'''
import types; from gridsieve import plugins
own = types.SimpleNamespace(record=lambda name, value: print(value))
policy = plugins.load({spec!r}, object); policy.judge(policy, own, None)'''
    done = subprocess.run([sys.executable, "-c", code], text=True, capture_output=True)
    return done.stdout or done.stderr.strip().splitlines()[-1]
"""


@pytest.mark.serial
@pytest.mark.parametrize("same", ["ACTIVE is STRICT", "MODES[0] is STRICT"])
def test_a_changed_object_is_still_one_object_in_a_live_run(script, tmp_path, same):
    (tmp_path / "detector.py").write_text(MODES + DETECTOR.replace("* LIMIT", f"* ({same})"))
    body = "import detector; detector.ACTIVE.calls += 1; print(used(detector.Mine))"
    assert script(body, engine="live") == "[1.0]"


@pytest.mark.parametrize(
    "change, value",
    [
        ("ACTIVE = detector.LOOSE", "7 * (ACTIVE is MODES[1] is LOOSE)"),
        ("GUARDED.calls = 7", "GUARDED.calls"),
        ("GUARDED.limits['most'] = 7", "GUARDED.limits['most']"),
        ("GUARDED.mode = detector.STRICT", "7 * (GUARDED.mode is MODES[0])"),
    ],
)
def test_a_change_beside_a_lock_or_of_a_shared_object_arrives(script, tmp_path, change, value):
    (tmp_path / "detector.py").write_text(MODES + DETECTOR.replace("* LIMIT", f"* {value}"))
    body = f"import detector; detector.{change}; print(elsewhere(detector.Mine))"
    assert script(ELSEWHERE, body) == "7"


WRAPPED = """
import functools
MODEL = None

class Wrapped(Mine):
    @WRAPPER
    def factor(*_):
        return 1 * LIMIT * MODEL

    def judge(self, own, neighbor):
        global MODEL
        MODEL = 1
        factor = Wrapped.__new__(Wrapped).factor
        own.record("limit", factor() if callable(factor) else factor)
"""


@pytest.mark.parametrize("wrapper", ["property", "classmethod", "staticmethod", "functools.cache"])
def test_a_wrapped_method_keeps_its_code_and_its_modules_globals(script, tmp_path, wrapper):
    (tmp_path / "detector.py").write_text(DETECTOR + WRAPPED.replace("WRAPPER", wrapper))
    body = "import detector as d; d.LIMIT = 7; edit('detector.py', '1 * LIMIT', '2 * LIMIT')"
    assert script(ELSEWHERE, body, "print(elsewhere(d.Wrapped))") == "7"


@pytest.mark.parametrize(
    "imported, draw",
    [
        ("from random import gauss, seed", "gauss(0, 1)"),
        ("import numpy; from numpy.random import rand; seed = numpy.random.seed", "rand()"),
        ("from numpy.random import seed; from scipy.stats import norm", "norm.rvs()"),
    ],
)
def test_a_librarys_generator_stays_the_librarys(script, tmp_path, imported, draw):
    detector = DETECTOR.replace("self.FACTOR * LIMIT", f"(seed(3) or {draw})")
    (tmp_path / "detector.py").write_text(f"{imported}{detector}")
    body = f"import detector as d; print(float(elsewhere(d.Mine)) == (d.seed(3) or d.{draw}))"
    assert script(ELSEWHERE, body) == "True"


RULES = """
LIMIT, WEIGHTS, journal = 1.0, bytearray(2**21), None
def rule(): return LIMIT + WEIGHTS[0]
def log():
    global journal
    journal = journal or open("study.log", "a")
"""
WAYS = {
    "alias": ("from rules import rule as far", "far"),
    "assignment": ("import rules; far = rules.rule", "far"),
    "partial": ("import functools, rules; far = functools.partial(rules.rule)", "far"),
    "attribute": ("import rules; Mine.far = staticmethod(rules.rule)", "self.far"),
    "script": ("far = None", "far"),
}


@pytest.mark.parametrize("way", WAYS)
def test_globals_count_by_whatever_name_the_class_reaches_their_function(script, tmp_path, way):
    line, call = WAYS[way]
    (tmp_path / "rules.py").write_text(RULES)
    (tmp_path / "detector.py").write_text(DETECTOR.replace("* LIMIT", f"* {call}()") + line)
    body = f"""
        import detector, rules
        if {way == "script"}: detector.far = rules.rule
        rules.log()
        print([used(detector.Mine) for rules.LIMIT in (2.0, 3.0)], end=" ")
        rules.WEIGHTS[0] = 4
        print(elsewhere(detector.Mine), end="")
        print(swept(detector.Mine, 1), end=" ")
        rules.LIMIT = 5.0
        print(swept(detector.Mine, 2))
    """
    found = script(ELSEWHERE, SWEEP, body)
    assert found.startswith("[[2.0], [3.0]] 7.0\n0 ") and "holds another sweep" in found


def test_a_frozen_object_with_a_lock_gets_its_changed_field(script, tmp_path):
    frozen = """
import dataclasses, threading
@dataclasses.dataclass(frozen=True)
class Config:
    most: int
    lock: object = threading.Lock()
CONFIG = Config(1)
"""
    (tmp_path / "detector.py").write_text(frozen + DETECTOR.replace("* LIMIT", "* CONFIG.most"))
    body = "import detector as d; d.CONFIG = d.Config(7); print(elsewhere(d.Mine))"
    assert script(ELSEWHERE, body) == "7"


ORDINARY = """
import collections, contextlib, dataclasses, enum, logging, queue, sqlite3, typing
import numpy

class Point(typing.NamedTuple):
    x: int = 1

@dataclasses.dataclass(frozen=True, slots=True)
class Config:
    x: int = 1
    seen: list = dataclasses.field(default_factory=list)

class Kind(enum.Flag):
    A = 1
    B = 2

@contextlib.contextmanager
def limited():
    yield LIMIT

log, WAITING, BASE = logging.getLogger(__name__), queue.Queue(), sqlite3.connect(":memory:")
POINT, CONFIG, LIMITS = Point(), Config(), collections.defaultdict(lambda: LIMIT)
ALL = numpy.zeros(4)
FIRST = ALL[:2]
"""


@pytest.mark.parametrize(
    "change, value",
    [
        ("POINT = d.Point(7)", "POINT.x"),
        ("CONFIG = d.Config(7)", "(CONFIG.x + len(Config().seen))"),
        ("LIMIT = 7; d.Kind.A | d.Kind.B", "min(LIMITS[0], limited().__enter__())"),
        pytest.param(
            "ALL[3] = 1",
            "int(ALL.fill(7) or FIRST[0])",
            marks=pytest.mark.xfail(strict=True, reason="a view is pickled without its base"),
        ),
    ],
)
def test_an_ordinary_module_arrives_as_it_is(script, tmp_path, change, value):
    (tmp_path / "detector.py").write_text(ORDINARY + DETECTOR.replace("* LIMIT", f"* {value}"))
    assert script(ELSEWHERE, f"import detector as d; d.{change}; print(elsewhere(d.Mine))") == "7"


def test_large_data_is_sent_only_if_some_code_names_it(script, tmp_path):
    data = "TRAINING = bytes(10**7); MODEL = b''\n"
    (tmp_path / "detector.py").write_text(data + DETECTOR.replace("* LIMIT", "* len(MODEL)"))
    body = """
        import detector
        detector.MODEL = detector.TRAINING[: 2 * 10**6]
        file = gridsieve.build(TABLES, policy=detector.Mine).control.policy.rpartition(":")[0]
        print(Path(file).stat().st_size // 10**6, elsewhere(detector.Mine))
    """
    assert script(ELSEWHERE, body) == "2 2000000"


def test_a_cells_class_shares_its_objects_with_their_module(script, tmp_path):
    (tmp_path / "modes.py").write_text(MODES + "def is_strict(mode): return mode is STRICT")
    cell = DETECTOR.replace("* LIMIT", "* 7 * is_strict(STRICT)")
    body = "from modes import STRICT, is_strict; print(elsewhere(Mine))"
    assert script(ELSEWHERE, cell, body) == "7"


LOADERS = {
    "flag": """
loaded, libc = False, None
def library():
    global loaded, libc
    if not loaded:
        loaded, libc = True, ctypes.CDLL(None)
    return libc
""",
    "dict": """
cache = {}
def library(name=None):
    if name not in cache:
        cache[name] = ctypes.CDLL(name)
    return cache[name]
""",
    "object": """
class Holder:
    def __init__(self):
        self.loaded, self.libc = False, None
    def __call__(self):
        if not self.loaded:
            self.loaded, self.libc = True, ctypes.CDLL(None)
        return self.libc
library = Holder()
""",
    "cached property": """
import functools
class Holder:
    @functools.cached_property
    def libc(self):
        return ctypes.CDLL(None)
HOLDER = Holder()
library = lambda: HOLDER.libc
""",
    "alias": """
libc = None
def load():
    global libc
    return (libc := libc or ctypes.CDLL(None))
library = load
""",
}


@pytest.mark.parametrize("loader", LOADERS)
def test_a_library_that_is_loaded_again_takes_no_other_change_with_it(script, tmp_path, loader):
    detector = DETECTOR.replace("* LIMIT", "* library().abs(-LIMIT)")
    (tmp_path / "detector.py").write_text(f"import ctypes\n{LOADERS[loader]}{detector}")
    body = "import detector as d; d.library(); d.LIMIT = 7; print(elsewhere(d.Mine))"
    assert script(ELSEWHERE, body) == "7"


@pytest.mark.parametrize("change", ["d.libc = ctypes.CDLL(None)", "d.set_up(7)"])
def test_what_can_be_neither_sent_nor_made_anew_is_refused_by_name(script, tmp_path, change):
    uses = DETECTOR.replace("* LIMIT", "* LIMIT * bool(libc)")
    set_up = "def set_up(most):\n    global libc, LIMIT; libc, LIMIT = ctypes.CDLL(None), most"
    (tmp_path / "detector.py").write_text(f"import ctypes\nlibc = None\n{uses}{set_up}")
    body = f"import ctypes, detector as d; {change}; print(elsewhere(d.Mine))"
    assert "detector.libc has changed since its import" in script(ELSEWHERE, body)


def test_the_globals_of_an_installed_plug_in_arrive_too(script, tmp_path):
    (tmp_path / "site-packages").mkdir()
    (tmp_path / "detector.py").rename(tmp_path / "site-packages/detector.py")
    body = "sys.path.append('site-packages'); import detector as d; d.LIMIT = 7"
    assert script(ELSEWHERE, body, "print(elsewhere(d.Mine))") == "7"


def test_runs_in_two_threads_each_get_their_own_globals(script):
    """The first is held between loading its plug-in and running it, while the second tries."""
    body = """
        import threading, detector
        from gridsieve import recording

        scenarios, found = [], {}
        for detector.LIMIT in (2.0, 3.0, 4.0):
            scenarios.append(gridsieve.build(TABLES, policy=detector.Mine))

        def run(number):
            scores = gridsieve.run(scenarios[number], engine=ENGINE).table("scores")
            found[number] = scores["value"].unique().to_pylist()

        def precheck(*args, real=recording.precheck, **keys):
            real(*args, **keys)
            if threading.current_thread() is not second:
                second.start()
                second.join(2)

        recording.precheck, second = precheck, threading.Thread(target=run, args=[1])
        run(0)
        second.join()
        print(found[0], found[1], detector.LIMIT)
    """
    assert script(body) == "[2.0] [3.0] 4.0"


@pytest.mark.xfail(strict=True, reason="a run sets its globals in the caller's own modules")
def test_a_global_that_the_caller_sets_while_a_run_starts_is_not_that_runs(script):
    """As the main thread does that builds the next scenario for a pool of threads."""
    body = """
        import detector
        from gridsieve import recording

        def precheck(*args, real=recording.precheck, **keys):
            real(*args, **keys)
            detector.LIMIT = 2.0

        recording.precheck = precheck
        print(used(detector.Mine))
    """
    assert script(body) == "[1.0]"


def test_what_differs_and_is_not_sent_is_named(script, tmp_path):
    (tmp_path / "rules.py").write_text(f"{RULES}SPARE = bytearray(2**21)")
    (tmp_path / "detector.py").write_text(f"import rules{DETECTOR}")
    body = """
        import detector, rules, warnings
        from gridsieve import plugins
        scenario = gridsieve.build(TABLES, policy=detector.Mine)
        rules.SPARE[0] = 1
        with warnings.catch_warnings(record=True) as said:
            plugins.policy(scenario)
        print(said[0].message)
    """
    assert script(body).endswith("not sent: rules.SPARE")


def test_a_package_that_pip_put_in_a_folder_of_its_own_is_not_imported_twice(script, tmp_path):
    (tmp_path / "library-1.dist-info").mkdir()
    (tmp_path / "library-1.dist-info/RECORD").write_text("library.py,,")
    for name in ("library", "tuning"):
        (tmp_path / f"{name}.py").touch()
    (tmp_path / "detector.py").write_text(f"import library, tuning\n{DETECTOR}")
    body = "used('detector.py:Mine'); print('library' in sys.modules, 'tuning' in sys.modules)"
    assert script(body) == "True False"


@pytest.mark.parametrize("engine", ENGINES)
def test_a_caller_may_ignore_its_childrens_ends(script, engine):
    body = "import signal; signal.signal(signal.SIGCHLD, signal.SIG_IGN)"
    assert script(body, "print(used('detector.py:Mine'))", engine=engine) == "[1.0]"


def test_a_file_is_run_afresh_with_what_it_imports(script):
    body = """
        Path("tuning.py").write_text("LIMIT = 2.0")
        edit("detector.py", "LIMIT = 1.0", "from tuning import LIMIT")
        first = used("detector.py:Mine")
        edit("tuning.py", "2.0", "3.0")
        print(first, used("detector.py:Mine"), "tuning" in sys.modules)
    """
    assert script(body) == "[2.0] [3.0] False"


@pytest.mark.parametrize("engine", ENGINES)
def test_each_instance_has_options_of_its_own(script, engine):
    body = """
        class Popping(Mine):
            def __init__(self, site, options):
                self.FACTOR = options.pop("factor", 99)
                super().__init__(site, options)

        print(used(Popping, control={"options": {"factor": 4}}))
    """
    assert script(DETECTOR, body, engine=engine) == "[4.0]"


@pytest.mark.serial
def test_a_cells_cached_helper_reaches_a_live_run(script):
    body = """
        import functools

        @functools.cache
        def tripled(value):
            return 3 * value

        class Cached(Mine):
            FACTOR = property(lambda self: tripled(2))

        print(used(Cached))
    """
    assert script(DETECTOR, body, engine="live") == "[6.0]"


def test_a_class_may_be_assigned_to_a_scenario(script):
    body = """
        scenario = gridsieve.build(TABLES)
        scenario.control.policy = Mine
        print(gridsieve.run(scenario, engine=ENGINE).table("scores")["value"][0])
    """
    assert script(DETECTOR, body) == "1.0"


def test_a_policys_fields_are_in_every_message_that_a_plug_in_sees(script):
    body = """
        from gridsieve.attacks import Attack

        class Steps(Screened):
            def fields(self):
                return ("mark",)

            def prepare(self, own, message):
                super().prepare(own, message)
                message["mark"] = 1

            def judge(self, own, neighbor):
                step = neighbor.message["mark"] - neighbor.previous["mark"]
                if not neighbor.previous.flags:
                    own.record("step", step)

        class Field(Attack):
            def tamper(self, slot, packet):
                packet.message["mark"] += 4

        crash = dict(at=15, until=20, do="crash", nodes=["isle/0"])
        lie = dict(at=70, do="hijack", nodes=["isle/1"], attack=Field)
        print(sorted(used(Steps, rounds=90, event=[crash, lie])))
    """
    assert script(DETECTOR, body) == "[0.0, 4.0]"


ATTACK = """
from __future__ import annotations
from typing import Literal
import msgspec
from gridsieve.attacks import Attack

class Push(Attack):
    class Options(msgspec.Struct):
        way: Literal["up", "down"] = "up"
        by: list[float] = []

    def tamper(self, slot, packet):
        packet.message.est_share = len(msgspec.convert(self.options, self.Options).way)
"""


@pytest.mark.parametrize("attack", ['"push.py:Push"', "importlib.import_module('push').Push"])
def test_options_with_postponed_annotations_are_checked(script, tmp_path, attack):
    (tmp_path / "push.py").write_text(ATTACK)
    body = f"""
        def attacked(way):
            lie = dict(at=20, do="hijack", nodes=["isle/1"], attack={attack}, options=dict(way=way))
            return gridsieve.run(TABLES | dict(event=[lie]), engine=ENGINE).verdict.liars[0].fate

        try:
            attacked("left")
        except gridsieve.InputError as error:
            print("left" in str(error), attacked("down"))
    """
    assert script(body) == "True isolated"


SWEEP = """
from gridsieve import sweep

def swept(policy, seeds):
    try:
        vary = {"control.policy": [policy]}
        return sweep.run(TABLES, "out", seeds=seeds, vary=vary, figures=False, workers=1).reused
    except (gridsieve.InputError, gridsieve.SimulatorError) as error:
        return error
"""


@pytest.mark.parametrize("source", [DETECTOR, "from detector import *"], ids=["cell", "module"])
def test_a_sweep_with_a_class_resumes_in_another_process_unless_it_changed(script, source):
    wrapped = """
        WORDS = {"one", "two", "three", "four"}

        class Wrapped(Mine):
            def recall(self, own, neighbor):
                assert WORDS and own.round not in {"a", "b", "c"}
    """
    assert script(source, wrapped, SWEEP, "print(swept(Wrapped, 1))") == "0"
    assert script(source, wrapped, SWEEP, "print(swept(Wrapped, 2))") == "1"
    changed = "Mine.FACTOR = 2; print(swept(Wrapped, 3))"
    assert "holds another sweep" in script(source, wrapped, SWEEP, changed)


def test_a_sweep_resumes_whatever_its_class_does_not_use(script, tmp_path):
    unused = """
import enum, time
from random import gauss
T = time.time()
KINDS = set(enum.Enum("Kind", "A B C D E"))
"""
    (tmp_path / "detector.py").write_text(unused + DETECTOR.replace("LIMIT)", "gauss(1, 0))"))
    for seeds in (1, 2):
        body = f"import detector; print(swept(detector.Mine, {seeds}))"
        assert script(SWEEP, body) == str(seeds - 1)


def test_a_sweep_does_not_resume_after_a_change_in_what_its_plug_in_imports(script, tmp_path):
    (tmp_path / "tuning").mkdir()
    (tmp_path / "tuning/__init__.py").write_text("from .values import LIMIT")
    (tmp_path / "tuning/values.py").write_text("LIMIT = 2.0")
    late = DETECTOR.replace("        own.record", "        from tuning import LIMIT; own.record")
    (tmp_path / "detector.py").write_text(late)
    assert script(SWEEP, "print(swept('detector.py:Mine', 1))") == "0"
    assert script(SWEEP, "print(swept('detector.py:Mine', 1))") == "1"
    (tmp_path / "tuning/values.py").write_text("LIMIT = 3.0")
    assert "holds another sweep" in script(SWEEP, "print(swept('detector.py:Mine', 2))")


@pytest.mark.parametrize("change", ["", "tuning.LIMIT = 3.0", "edit('tuning.py', '2.0', '3.0')"])
def test_a_sweep_knows_that_it_ran_the_callers_module_and_not_its_file(script, tmp_path, change):
    (tmp_path / "tuning.py").write_text("LIMIT = 2.0")
    (tmp_path / "detector.py").write_text(f"{DETECTOR}from tuning import LIMIT")
    assert script(SWEEP, "import tuning", change, "print(swept('detector.py:Mine', 1))") == "0"
    resumed = script(SWEEP, "print(swept('detector.py:Mine', 2))")
    assert "holds another sweep" in resumed if change else resumed == "1"


def test_a_sweep_resumes_beside_a_clock_reading_in_the_callers_module(script, tmp_path):
    (tmp_path / "tuning.py").write_text("import time; STARTED = time.time(); LIMIT = 2.0")
    looked_up = DETECTOR.replace("* LIMIT", '* getattr(tuning, "LIMIT")')
    (tmp_path / "detector.py").write_text(f"import tuning{looked_up}")
    for seeds in (1, 2):
        body = f"import tuning; print(swept('detector.py:Mine', {seeds}))"
        assert script(SWEEP, body) == str(seeds - 1)


def test_a_sweep_on_a_cluster_is_of_the_files_and_says_so(script, tmp_path):
    (tmp_path / "tuning.py").write_text("LIMIT = 2.0")
    (tmp_path / "detector.py").write_text(f"{DETECTOR}from tuning import LIMIT")
    body = """
        import tuning
        from gridsieve.tools.sweep.plan import SweepPlan

        def identity(forked):
            given = {"control.policy": "detector.py:Mine"}
            return SweepPlan(TABLES, 1, {}, given, print, forked).identity

        saved, tuning.LIMIT = identity(True), 3.0
        print(identity(False) == saved != identity(True))
    """
    assert script(body) == "a cluster runs the files of tuning, not what Python holds\nTrue"


def test_a_run_during_which_the_plug_in_was_edited_is_not_kept(script, tmp_path):
    editing = "        if own.round == 30: print(file=open(__file__, 'a'))\n"
    (tmp_path / "detector.py").write_text(DETECTOR + editing)
    assert "changed during the sweep" in script(SWEEP, "print(swept('detector.py:Mine', 1))")
    assert not (tmp_path / "out/finished.jsonl").exists()


def test_a_sweep_watches_what_a_cells_method_imports(script, tmp_path):
    (tmp_path / "tuning.py").write_text("LIMIT = 2.0")
    late = DETECTOR.replace("        own.record", "        from tuning import LIMIT; own.record")
    assert script(late, SWEEP, "print(swept(Mine, 1))") == "0"
    (tmp_path / "tuning.py").write_text("LIMIT = 3.0")
    assert "holds another sweep" in script(late, SWEEP, "print(swept(Mine, 2))")


def test_a_sweep_takes_imports_that_it_cannot_follow(script, tmp_path):
    with zipfile.ZipFile(tmp_path / "lib.zip", "w") as archive:
        archive.writestr("zipped.py", "")
    (tmp_path / "lab").mkdir()
    (tmp_path / "lab/__init__.py").write_text("try: from ..up import X\nexcept ImportError: pass")
    (tmp_path / "detector.py").write_text(f"import lab, zipped\n{DETECTOR}")
    body = "sys.path.append('lib.zip'); print(swept('detector.py:Mine', 1))"
    assert script(SWEEP, body) == "0"


def test_a_library_with_native_code_is_not_imported_twice(script, tmp_path):
    shutil.copytree(find_spec("markupsafe").submodule_search_locations[0], tmp_path / "library")
    (tmp_path / "detector.py").write_text(f"import library._speedups\n{DETECTOR}")
    assert script("used('detector.py:Mine'); print('library' in sys.modules)") == "True"


def test_an_edited_module_of_a_package_that_the_caller_has_is_run_afresh(script, tmp_path):
    (tmp_path / "lab").mkdir()
    (tmp_path / "lab/__init__.py").touch()
    (tmp_path / "lab/tuning.py").write_text("LIMIT = 2.0")
    body = """
        import lab
        edit("detector.py", "LIMIT = 1.0", "from lab import tuning; LIMIT = tuning.LIMIT")
        first = used("detector.py:Mine")
        edit("lab/tuning.py", "2.0", "3.0")
        print(first, used("detector.py:Mine"))
    """
    assert script(body) == "[2.0] [3.0]"
