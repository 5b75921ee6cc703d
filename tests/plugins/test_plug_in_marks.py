"""The mark of a run covers the modules and the data that the user's code reads."""

import sys
import zipfile

import pytest
from msgspec.structs import replace
from test_plug_in_world import RUN, write

from gridsieve.gathering.sources import mark_of
from gridsieve.records.mark import difference


def mark_of_a_run(shell, out, *options):
    shell(*RUN, "--engine", "virtual", "--rounds", 5, "--out", out, *options)
    return replace(mark_of(shell.folder / out), run="")


def marks_before_and_after_an_edit(shell, file, *options):
    marks = []
    for out in "12":
        (shell.folder / file).write_text(f"X = {out}")
        marks.append(mark_of_a_run(shell, out, *options))
    return marks


@pytest.mark.parametrize(
    "how",
    [
        "sys.path.insert(0, '.'); gains = importlib.import_module('gains')",
        "import runpy; gains = runpy.run_path('gains.py')",
        "from importlib import util; spec = util.spec_from_file_location('gains', 'gains.py'); "
        "spec.loader.exec_module(util.module_from_spec(spec))",
    ],
    ids=["name", "path", "spec"],
)
def test_the_mark_has_a_module_that_no_import_statement_names(shell, how):
    write(shell, f"import importlib, sys; {how}")
    assert difference(*marks_before_and_after_an_edit(shell, "gains.py"))


def test_but_not_one_that_the_file_generates(shell):
    made = "made = util.module_from_spec(util.spec_from_file_location('made', 'made.py'))"
    making = "open('made.py', 'wb', 0).write(b'%d' % os.getpid())"
    write(shell, f"from importlib import util; {making}; {made}")
    assert not difference(*marks_before_and_after_an_edit(shell, "other"))


def test_one_that_it_generates_only_once_is_in_the_first_mark_too(shell):
    made = "made = util.module_from_spec(util.spec_from_file_location('made', 'made.py'))"
    making = "os.path.exists('made.py') or open('made.py', 'wb', 0).write(b'X = 1')"
    write(shell, f"from importlib import util; {making}; {made}")
    first, second = marks_before_and_after_an_edit(shell, "other")
    assert not difference(first, second)


def test_hosts_that_each_generate_it_once_with_a_stamp_have_the_same_mark(shell):
    making = "os.path.exists('made.py') or open('made.py', 'wb', 0).write(b'#%d' % time.time_ns())"
    made = "sys.path.insert(0, '.'); made = importlib.import_module('made')"
    write(shell, f"import importlib, sys, time; {making}; {made}")
    marks = []
    for out in "12":
        marks.append(mark_of_a_run(shell, out))
        (shell.folder / "made.py").unlink()
    assert not difference(*marks)


def test_the_mark_has_a_module_in_a_zip_file(shell):
    write(shell, "import sys; sys.path.insert(0, 'lib.zip'); import gains")
    marks = []
    for out in "12":
        with zipfile.ZipFile(shell.folder / "lib.zip", "w") as file:
            file.writestr("gains.py", f"X = {out}")
        marks.append(mark_of_a_run(shell, out))
    assert difference(*marks)


@pytest.mark.parametrize("script", ["fw/main.py", "link.py", "fw/main"])
def test_and_one_beside_a_programs_script(shell, script):
    write(shell)
    (shell.folder / "fw").mkdir()
    for name in "fw/main.py", "fw/main":
        (shell.folder / name).write_text(
            "import sys, gains\ninput(); print('ready', flush=True)\nfor line in sys.stdin:\n"
            "    round, _, now, *_ = line.split(); print(round, now, flush=True)\n"
        )
    (shell.folder / "link.py").symlink_to("fw/main.py")
    command = f'command=["{sys.executable}","./{script}"],timeout_s=60'
    program = "--set", f'program=[{{nodes=["isle/1"],{command}}}]'
    assert difference(*marks_before_and_after_an_edit(shell, "fw/gains.py", *program))


def test_the_mark_has_data_that_is_named_by_a_key(shell):
    write(shell, start="open('model/gains').close()")
    (shell.folder / "model").mkdir()
    options = "--set", 'control.options={model={"model/gains"=1}}'
    assert difference(*marks_before_and_after_an_edit(shell, "model/gains", *options))


def test_what_it_writes_and_reads_back_is_no_such_data(shell):
    write(shell, start="os.system('echo >> log'); open('log').read()")
    for seeds in 2, 3:
        shell("sweep", *RUN[1:4], *RUN[5:], "--seeds", seeds, "--no-figures")
