"""Two runs side by side, and the harm that attacks added to a run without them."""

from gridsieve.tools.compare.comparison import Comparison, compare

__all__ = ["Comparison", "compare"]
