"""Judge a run folder against the seven promises, from its files alone."""

from gridsieve.judge.verdict import PROMISES, Verdict

__all__ = ["PROMISES", "Verdict"]
