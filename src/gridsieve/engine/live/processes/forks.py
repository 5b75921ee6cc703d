"""A fork's first steps, from a copy of its fork server to a worker."""

import gc
import os
import pickle
import signal
import traceback
from typing import NoReturn

from gridsieve._native import memory
from gridsieve.engine.live.processes.controller_worker import ControllerConfig
from gridsieve.engine.live.processes.monitor_worker import MonitorConfig
from gridsieve.engine.live.processes.plan import Plan
from gridsieve.engine.live.processes.plant_worker import PlantConfig
from gridsieve.engine.live.processes.worker import Birth
from gridsieve.errors import InputError, MachineError, SimulatorError
from gridsieve.records.observations import Failed
from gridsieve.system import kernel
from gridsieve.system.children import die_with, flush_output, reseed_numpy

# Imported before the forks, so that the workers share their code.
_Config = ControllerConfig | PlantConfig | MonitorConfig

TOLD = 70  # the exit status of a worker that has told why it ends


def become(plan: Plan, birth: Birth, parent: int, kept: list[int]) -> NoReturn:
    """``kept`` are the descriptors that a plug-in may need."""
    child = plan.children[birth.worker]
    try:
        die_with(parent)
        reseed_numpy()
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        if birth.worker < len(plan.holds):
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            if plan.shared.warm_up and birth.restart is None:
                memory.reserve_pages()
            memory.pack_objects()
        if child.customized:
            kernel.found_family()
        config: _Config = pickle.loads(os.pread(plan.configs, *child.config))
        pipes = [*birth.pipes.near_ends, *birth.pipes.far_ends] if birth.pipes else []
        kernel.close_all_but([child.socket, birth.gate, *plan.shared.descriptors(), *kept, *pipes])
        if child.customized:
            kernel.unshare_places()
        gc.enable()
        config.run(birth, plan.shared)
        if child.customized:
            flush_output()
        while True:
            signal.pause()  # an exit costs a millisecond, which a later phase may still need
    except BaseException as error:
        plan.shared.observer(birth.worker).tell(failure(child.name, error))
    finally:
        os._exit(TOLD)


def failure(name: str, error: BaseException) -> Failed:
    text = str(error)
    if not isinstance(error, InputError | SimulatorError):
        text = f"{name} failed: {error!r}\n{''.join(traceback.format_exception(error))}"
    is_the_machines = isinstance(error, MachineError | OSError)  # the node has wrapped a plug-in's
    return Failed(0, text.encode(errors="replace").decode(), is_the_machines)
