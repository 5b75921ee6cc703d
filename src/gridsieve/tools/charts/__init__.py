"""Charts are Vega-Lite specs. The same one goes into a page, a notebook and a file."""

from gridsieve.tools.charts.figure import FORMATS, Figure, Spec, can_save, check_format

__all__ = ["FORMATS", "Figure", "Spec", "can_save", "check_format"]
