"""Compares the application's model with the swarm's generation, while the peer opens and afterwards."""

from pushsum.arrays import Tensors
from pushsum.errors import GenerationMismatchError, InvalidInputError
from pushsum.ledger.state import PeerState
from pushsum.peer.config import PeerConfig
from pushsum.protocol.core import PeerCore
from pushsum.tensors.schema import TensorSchema, convert_to_arrays


def check_saved_schema(config: PeerConfig, state: PeerState, schema: TensorSchema | None) -> None:
    """In generation 0 another schema is the caller's mistake. Later the peer opens, and serves the swarm regardless."""
    if schema is not None and state.generation is None and (difference := state.schema.describe_difference(schema)):
        raise InvalidInputError(
            f"model has another schema than the one saved in {config.data_directory}: {difference}; "
            "no reachable peer has a generation with that schema"
        )


def needs_switch(core: PeerCore, schema: TensorSchema | None, *, is_new: bool) -> bool:
    """Return whether opening waits for a later generation: that of a new peer's swarm, or one with a new `schema`."""
    state = core.state
    if not is_new and schema in (None, state.schema):
        return False
    if is_new or state.download is None:
        return core.has_newer_partner
    return state.download.generation.schema == schema


def check_new_peer(core: PeerCore, schema: TensorSchema | None) -> None:
    """Refuse a model that the swarm has replaced, if possible before the download."""
    state = core.state
    generation = state.download.generation if state.download and core.has_newer_partner else state.generation
    if generation is not None and (state.download or not core.has_newer_partner):
        check_schema(generation.number, generation.schema, schema)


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
