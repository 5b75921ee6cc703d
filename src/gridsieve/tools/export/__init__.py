"""A run's tables as CSV, and a data set with ground-truth labels for training detectors."""

from gridsieve.tools.export.files import export, thinned_rounds
from gridsieve.tools.export.sheets import write_csv

__all__ = ["export", "thinned_rounds", "write_csv"]
