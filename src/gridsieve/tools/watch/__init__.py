"""The live page of ``run --watch``.

Its server is a process of its own, which reads the run's log and adds events as ``gridsieve
inject`` does. So nothing that a browser does can delay a round.
"""

from gridsieve.tools.watch.process import Page, serving

__all__ = ["Page", "serving"]
