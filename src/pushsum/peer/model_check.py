"""Compares the application's model with the swarm's generation, while the peer opens and afterwards."""

from pushsum.base.arrays import Tensors
from pushsum.core.share_core import ShareCore
from pushsum.core.state import ShareState
from pushsum.errors import GenerationMismatchError, InvalidInputError
from pushsum.peer.config import PeerConfig
from pushsum.tensors.schema import TensorSchema, convert_to_arrays


def check_saved_schema(config: PeerConfig, state: ShareState, schema: TensorSchema | None) -> None:
    """In generation 0 another schema is the caller's mistake. Later the peer opens, and serves the swarm regardless."""
    if schema is not None and not state.generation_number and (difference := state.schema.describe_difference(schema)):
        raise InvalidInputError(
            f"model has another schema than the one saved in {config.data_directory}: {difference}; "
            "no reachable peer has a generation with that schema"
        )


def check_opening_peer(config: PeerConfig, core: ShareCore, schema: TensorSchema | None, *, is_new: bool) -> bool:
    """Raise if the peer cannot open with `schema`. Return False while opening waits for a later generation.

    A new peer waits for its swarm's generation, and a resumed one only for a generation that has its new schema.
    """
    if is_new and (mismatch := core.find_model_mismatch()):
        raise InvalidInputError(f"model does not match the swarm's at {mismatch}")
    state, download = core.state, core.state.download
    is_same_schema = schema in (None, state.schema)
    if is_same_schema and not is_new:
        return True
    # A download that an earlier run began may be obsolete, so no schema is compared until the newest one is known.
    if core.partner_generation_number > (download.generation.number if download else state.generation_number):
        return False
    if is_new and download and core.partner_generation_number > state.generation_number:
        check_schema(download.generation.number, download.generation.schema, schema)
        return False
    if is_same_schema:
        return True
    if download and download.generation.schema == schema:
        return False
    check_saved_schema(config, state, schema)
    if is_new:
        check_schema(state.generation_number, state.schema, schema)
    return True


def check_schema(generation: int, swarm_schema: TensorSchema, schema: TensorSchema | None) -> None:
    if schema is not None:
        _raise_if_different(generation, swarm_schema.describe_difference(schema))


def check_delta(generation: int, swarm_schema: TensorSchema, delta: Tensors) -> None:
    """The dtypes of a delta may differ from the schema's."""
    if generation:
        shapes = {name: array.shape for name, array in convert_to_arrays(delta).items()}
        _raise_if_different(generation, swarm_schema.describe_layout_difference(shapes))


def _raise_if_different(generation: int, difference: str) -> None:
    if difference:
        raise GenerationMismatchError(
            f"the application's model does not match generation {generation} of the swarm: {difference}; "
            "update the application"
        )
