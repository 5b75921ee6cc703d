"""The public name of the ``check`` command's functions."""

from gridsieve.tools.check import Analysis, analyse, describe

__all__ = ["Analysis", "analyse", "describe"]
