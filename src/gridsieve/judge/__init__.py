"""Judge a run folder against the seven promises, from its files alone.

Nothing here comes from the controller, the engines or the attacks, so that a mistake of
theirs cannot be shared.
"""

from gridsieve.judge.fleet import judge
from gridsieve.judge.saved import save
from gridsieve.judge.verdict import PROMISES, Verdict

__all__ = ["PROMISES", "Verdict", "judge", "save"]
