"""The base types of everything that is written to a history or a summary."""

import base64
from typing import Annotated, Any

import numpy as np
import pydantic

from pushsum.base.arrays import Float64Array


def _decode_vector(value: Any) -> Any:
    return value if isinstance(value, np.ndarray) else np.frombuffer(base64.b64decode(str(value)), "<f8")


Vector = Annotated[
    Float64Array,
    pydantic.PlainValidator(_decode_vector),
    pydantic.PlainSerializer(lambda vector: base64.b64encode(vector.astype("<f8").tobytes()).decode()),
]


class Model(pydantic.BaseModel, ser_json_bytes="base64", val_json_bytes="base64", ser_json_inf_nan="constants"):
    pass
