"""The report on a run: one HTML file that needs no network, and its figures as files."""

from gridsieve.tools.report.page import write

__all__ = ["write"]
