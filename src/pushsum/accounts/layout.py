"""How a model is cut into stripes. Each stripe is an independent instance of the protocol, with its own divisor."""

from pushsum.tensors.schema import TensorSchema
from pushsum.tensors.stripes import Stripe, split_stripes

MAX_STRIPE_COUNT = 8
# Below this many parameters, a stripe's messages cost more than its values.
MIN_STRIPE_SIZE = 32_768


def choose_stripe_count(parameter_count: int) -> int:
    return max(1, min(MAX_STRIPE_COUNT, parameter_count // MIN_STRIPE_SIZE))


def split_model(schema: TensorSchema) -> tuple[Stripe, ...]:
    return split_stripes(schema.bounds, choose_stripe_count(schema.size))
