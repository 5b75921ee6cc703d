"""A stepped run as a PettingZoo environment."""

from typing import Any, ClassVar

from pettingzoo import ParallelEnv

from gridsieve.environments import Episodes


class ParallelGrid(Episodes, ParallelEnv):  # type: ignore[misc]
    metadata: ClassVar[dict[str, Any]] = {"name": "gridsieve_v0", "render_modes": []}
