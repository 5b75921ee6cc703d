"""What a valid scenario must still pass before anything starts."""

from gridsieve.errors import InputError
from gridsieve.scenario.model import Scenario


def precheck(scenario: Scenario, source: str, *, plug_ins: bool) -> None:
    """Refuse a load that an island cannot carry and, by running their files, wrong plug-ins."""
    from gridsieve import plant

    try:
        plant.precheck(scenario)
        if scenario.expect:
            from gridsieve.judge import gate

            gate.check(scenario.expect)
        if plug_ins:
            load_plug_ins(scenario)
    except InputError as error:
        raise InputError(f"{source}: {error}") from None


def load_plug_ins(scenario: Scenario) -> None:
    """Run the scenario's plug-in files, so that a wrong one is refused before anything starts."""
    from gridsieve import attacks, plugins
    from gridsieve.firmware import program

    program.check(scenario)
    plugins.check_options(scenario)
    plugins.try_out(scenario)
    plugins.policy(scenario)
    attacks.check(scenario)
