"""The field types that several modules of messages share."""

from typing import Annotated

from pushsum.base.constraints import Range

Load = Annotated[int, Range(0, 2**32)]
