"""The report on a run: one HTML file that needs no network, and its figures by themselves."""

from gridsieve.tools.report.page import figure, write

__all__ = ["figure", "write"]
