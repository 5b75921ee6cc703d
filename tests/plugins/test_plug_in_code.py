"""A run uses the code, the globals and the options that the user has at the call."""

import shutil
from importlib.util import find_spec
from pathlib import Path

import pytest
from plug_in_scripts import DETECTOR, ENGINES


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


@pytest.mark.parametrize("engine", ENGINES)
def test_a_class_is_taken_at_the_run_and_changes_nothing_in_the_caller(script, engine):
    body = """
        import detector
        scenario = gridsieve.build(TABLES, policy=detector.Mine)
        detector.LIMIT = 2.0
        print(gridsieve.run(scenario, engine=ENGINE).table("scores")["value"][0], detector.LIMIT)
    """
    counting = "detector.Mine.fields = lambda _: setattr(detector, 'LIMIT', 3) or ()"
    assert script(body, engine=engine) == "2.0 2.0"
    assert script("import detector", counting, body, engine=engine) == "3.0 2.0"


@pytest.mark.parametrize("kind", ["importlib.import_module(name).Mine", "f'{name}.py:Mine'"])
def test_runs_in_two_threads_go_on_side_by_side(script, tmp_path, kind):
    """Each waits in its first round for the other."""
    for limit, name, other in (("2.0", "one", "two"), ("3.0", "two", "one")):
        meet = f"""
        open("{name}", "w").close()
        while not __import__("os").path.exists("{other}"): pass
        """
        (tmp_path / f"{name}.py").write_text(DETECTOR.replace("1.0", limit) + meet)
    body = f"""
        from concurrent.futures import ThreadPoolExecutor
        print(*ThreadPoolExecutor(2).map(used, [{kind} for name in ("one", "two")]))
    """
    assert script(body) == "[2.0] [3.0]"


def test_the_scenario_of_a_class_names_no_class_of_another_process(script):
    script(DETECTOR, "gridsieve.save(gridsieve.build(TABLES, policy=Mine), 'saved.toml')")
    body = """
        used(Mine)
        try:
            gridsieve.run("saved.toml", engine=ENGINE)
        except gridsieve.InputError as error:
            print(error)
    """
    assert script(DETECTOR, body).endswith("Save it in a file, and name it as FILE.py:Mine")


def test_options_whose_keys_a_run_folder_would_change_are_refused(script):
    body = """
        try:
            used("detector.py:Mine", control={"options": {"limits": [{1: 0.1}]}})
        except gridsieve.InputError as error:
            print(error)
    """
    assert "the key 1 is no string" in script(body)


def test_a_fork_that_exits_leaves_the_callers_runs(script):
    body = """
        import os
        run = gridsieve.run(TABLES, engine="virtual")
        if os.fork() == 0:
            sys.exit()
        os.wait()
        assert run.folder.exists()
        print(run.folder)
    """
    assert not Path(script(body)).exists()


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


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("policy", ["'detector.py:Mine'", "Mine"])
def test_a_caller_may_ignore_its_childrens_ends(script, engine, policy):
    body = "import signal; signal.signal(signal.SIGCHLD, signal.SIG_IGN)"
    assert script(DETECTOR, body, f"print(used({policy}))", engine=engine) == "[1.0]"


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


@pytest.mark.parametrize("own", ["", "import sys; sys.path.append('elsewhere')"])
def test_a_library_keeps_the_folder_that_it_put_on_the_path(script, tmp_path, own):
    (tmp_path / "site-packages/vendor").mkdir(parents=True)
    (tmp_path / "site-packages/vendor/vendored.py").write_text("LIMIT = 7.0")
    kit = "import sys; sys.path += [__file__.replace('kit.py', 'vendor')]"
    (tmp_path / "site-packages/kit.py").write_text(kit)
    late = DETECTOR.replace("* LIMIT", "* __import__('vendored').LIMIT")
    (tmp_path / "detector.py").write_text(f"import kit; {own}{late}")
    body = "sys.path.append('site-packages'); print([used('detector.py:Mine') for _ in 'ab'])"
    assert script(body) == "[[7.0], [7.0]]"


def test_an_edited_module_beside_native_code_is_run_afresh(script, tmp_path):
    shutil.copytree(find_spec("markupsafe").submodule_search_locations[0], tmp_path / "library")
    (tmp_path / "library/settings.py").write_text("LIMIT = 1")
    imports = "import library._speedups; from library.settings import LIMIT"
    (tmp_path / "detector.py").write_text(DETECTOR + imports)
    body = """
        first, _ = used("detector.py:Mine"), edit("library/settings.py", "1", "22")
        print(first, used("detector.py:Mine"), "library" in sys.modules)
    """
    assert script(body) == "[1.0] [22.0] False"


@pytest.mark.parametrize("engine", ENGINES)
def test_a_file_gets_nothing_that_the_caller_has_in_memory(script, tmp_path, engine):
    (tmp_path / "tuning.py").write_text("LIMIT = 2.0\ndef more(): return 3.0")
    uses = DETECTOR.replace("* LIMIT", "* LIMIT * more() + ('.trace' in mimetypes.types_map)")
    (tmp_path / "detector.py").write_text(f"{uses}import mimetypes; from tuning import LIMIT, more")
    body = """
        sys.path[0] = ""  # as in a notebook
        import mimetypes, tuning
        mimetypes.add_type("lab/trace", ".trace")
        tuning.LIMIT = 7.0
        edit("tuning.py", "3.0", "50.0")
        print(used("detector.py:Mine"))
    """
    assert script(body, engine=engine) == "[100.0]"


@pytest.mark.parametrize("engine", ENGINES)
def test_beside_a_class_a_file_runs_in_the_same_fork(script, tmp_path, engine):
    (tmp_path / "tuning.py").write_text("LIMIT = 2.0")
    (tmp_path / "detector.py").write_text(f"{DETECTOR}from tuning import LIMIT")
    body = """
        import tuning
        from gridsieve.attacks import Attack
        class Idle(Attack): pass
        tuning.LIMIT, lie = 7.0, dict(at=20, do="hijack", nodes=["isle/1"], attack=Idle)
        print(used("detector.py:Mine", event=[lie]))
    """
    assert script(body, engine=engine) == "[7.0]"


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize(
    "policy", ["'detector.py:Mine'", "importlib.import_module('detector').Mine"]
)
def test_a_file_that_a_plug_in_has_opened_stays_open(script, tmp_path, engine, policy):
    logging = "        LOG.write(b'.')\nLOG = open('log', 'ab', buffering=0)"
    (tmp_path / "detector.py").write_text(DETECTOR + logging)
    body = f"""
        run = gridsieve.run(gridsieve.build(TABLES, policy={policy}), engine=ENGINE)
        print(Path("log").stat().st_size >= run.table("scores").num_rows > 0)
    """
    assert script(body, engine=engine) == "True"


@pytest.mark.parametrize("policy", ["'detector.py:Mine'", "Mine"])
def test_a_caller_may_have_over_a_thousand_open_files(script, policy):
    body = f"""
        import os, resource
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        files = [os.open(os.devnull, os.O_RDONLY) for _ in range(1100)]
        print(used({policy}))
    """
    assert script(DETECTOR, body) == "[1.0]"


def test_a_search_tries_a_file_once_and_loads_it_for_each_run(script, tmp_path):
    (tmp_path / "detector.py").write_text(f"{DETECTOR}open('loads', 'a').write('.')")
    body = """
        import psutil
        from gridsieve.tools.attack import search
        scenario = gridsieve.build(TABLES, rounds=300, policy="detector.py:Mine")
        for trials in (1, 4):
            search(scenario, trials, shrunk=False, workers=1)
            print(len(Path("loads").read_text()), psutil.Process().children())
    """
    assert script(body) == "3 []\n9 []"  # a trial, the run in peace, and each attack


HERE = "import os, sys; sys.path.insert(0, os.path.dirname(__file__))"


@pytest.mark.parametrize("other, refused", [("LIMIT = 3.0", True), ("LIMIT = 2.0", False)])
def test_two_plug_ins_of_a_run_do_not_get_one_anothers_module(script, tmp_path, other, refused):
    for name, text in (("old", "LIMIT = 2.0"), ("new", other)):
        (tmp_path / name).mkdir()
        (tmp_path / name / "model.py").write_text(text)
        (tmp_path / name / "detector.py").write_text(f"{HERE}{DETECTOR}from model import LIMIT")
    body = """
        islands = [{"controllers": 4, "name": name} for name in ("old", "new")]
        islands = [one | {"policy": one["name"] + "/detector.py:Mine"} for one in islands]
        try:
            print(gridsieve.run(TABLES | {"island": islands}, engine="virtual").verdict.status)
        except gridsieve.InputError as error:
            print(error)
    """
    said = script(body)
    assert "new/model.py, and another plug-in from" in said if refused else said == "held"
