"""A symmetric linear system, solved without NumPy, which no controller loads."""

from math import sqrt

from librt.vecs import vec
from mypy_extensions import i64


def factor(matrix: vec[float], size: i64) -> None:
    """Cholesky's method, in place in the lower triangle."""
    for i in range(size):
        for j in range(i + 1):
            rest = matrix[i * size + j]
            for k in range(j):
                rest -= matrix[i * size + k] * matrix[j * size + k]
            matrix[i * size + j] = sqrt(max(rest, 1e-9)) if i == j else rest / matrix[j * size + j]


def substitute(lower: vec[float], size: i64, column: vec[float]) -> None:
    """Solve for ``column`` in place, given the factor."""
    for i in range(size):
        for k in range(i):
            column[i] -= lower[i * size + k] * column[k]
        column[i] /= lower[i * size + i]
    for i in range(size - 1, -1, -1):
        for k in range(i + 1, size):
            column[i] -= lower[k * size + i] * column[k]
        column[i] /= lower[i * size + i]
