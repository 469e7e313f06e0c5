"""Array type aliases shared by all packages."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Float32Array = NDArray[np.float32]
Float64Array = NDArray[np.float64]
Tensors = dict[str, Array]
Buffer = bytes | bytearray | memoryview

# Offsets of consecutive tensors in a flat vector: (0, end of the first, ..., vector length).
Bounds = tuple[int, ...]
