"""NumPy's views, which it pickles as arrays that share nothing."""

from collections.abc import Container, Iterable
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

Array = NDArray[Any]


def base(array: Array) -> Array:
    """The array whose memory it shows, or else itself."""
    return base(array.base) if isinstance(array.base, np.ndarray) else array


def overlapped(arrays: Iterable[Array]) -> set[int]:
    """The ids of the bases in which two of these arrays may share memory."""
    spans = sorted((id(base(array)), *byte_bounds(array)) for array in arrays if array.size)
    return {
        one for (one, _, end), (other, start, _) in pairwise(spans) if one == other and start < end
    }


def reduced(array: Array, bases: Container[int]) -> tuple[Any, ...] | None:
    """How to make it again, if it is a plain view of one of these."""
    whole = base(array)
    plain = type(array) is np.ndarray and whole.flags.forc and not whole.dtype.hasobject
    if whole is array or id(whole) not in bases or not plain:
        return None
    offset = array.ctypes.data - whole.ctypes.data
    return np.ndarray, (array.shape, array.dtype, whole, offset, array.strides)
