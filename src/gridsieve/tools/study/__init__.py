"""What a hijack of each converter would do to a site, and which purchases would lessen that."""

from gridsieve.tools.study.campaign import run, study
from gridsieve.tools.study.result import Study
from gridsieve.tools.study.words import describe

__all__ = ["Study", "describe", "run", "study"]
