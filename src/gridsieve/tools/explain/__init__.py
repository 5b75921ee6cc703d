"""Who isolated a node, when and on what evidence, with that evidence checked again."""

from gridsieve.tools.explain.account import Explanation, explain

__all__ = ["Explanation", "explain"]
