"""What a valid scenario must still pass before anything starts."""

import os

from msgspec.structs import replace

from gridsieve.errors import InputError
from gridsieve.scenario import policies
from gridsieve.scenario.model import Scenario
from gridsieve.scenario.place import Place
from gridsieve.scenario.programs import BOTH_SCREEN

SIMULATE = "To simulate the plant instead, give --set rig=unset"


def precheck(scenario: Scenario, source: str, *, plug_ins: bool, may_drive: bool = False) -> None:
    """Refuse a load that an island cannot carry, wrong options and, if asked, wrong plug-ins."""
    from gridsieve import attacks, plant

    try:
        plant.precheck(scenario)
        if scenario.expect:
            from gridsieve.judge import gate

            gate.check(scenario.expect)
        for number, island in enumerate(scenario.islands):
            table = "control" if island.policy is None else f"island[{number}]"
            control = scenario.control_of(island)
            own = () if island.policy is None else control.options
            policies.check_options(control, Place("", table) / "options", own)
        if plug_ins:
            if scenario.rig and not may_drive:
                raise InputError(f"a [rig] needs a live run on one machine. {SIMULATE}")
            _check_folder_names(scenario)
            load_plug_ins(scenario)
        else:
            attacks.check(scenario, plug_ins=False)
    except InputError as error:
        raise InputError(f"{source}: {error}") from None


def _check_folder_names(scenario: Scenario) -> None:
    """Each node gets a folder of its name."""
    for node in (node for island in scenario.islands for node in island.nodes):
        try:
            os.fsencode(node)
        except UnicodeEncodeError:
            cause = f"this locale has no file name for {node!r}; set PYTHONUTF8=1 and run again"
            raise InputError(cause) from None


def load_plug_ins(scenario: Scenario) -> None:
    """Run the scenario's plug-in files, so that a wrong one is refused before anything starts."""
    from gridsieve import attacks, plugins
    from gridsieve.firmware import program

    with plugins.fixed(scenario):
        program.check(scenario)
        if not plugins.try_out(scenario, _load):
            attacks.check(scenario, plug_ins=False)


def _load(scenario: Scenario) -> None:
    from gridsieve import attacks, plugins
    from gridsieve.control.screened import Screened
    from gridsieve.plant.custom import CustomPlant

    for island in scenario.islands:
        policy = plugins.policy(replace(scenario, control=scenario.control_of(island)))
        for number, program in enumerate(scenario.programs):
            if (
                program.screens
                and issubclass(policy, Screened)
                and {*program.nodes} & {*island.nodes}
            ):
                raise InputError(f"program[{number}].screens: {BOTH_SCREEN}")
        if island.plant:
            plugins.load(island.plant, CustomPlant)
    attacks.check(scenario)
