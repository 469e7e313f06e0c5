"""The steps of opening a peer. Arguments are checked before anything is written."""

import contextlib
import ipaddress
import logging
import os
import random
import socket
from pathlib import Path

from pushsum.base.device_limits import DeviceLimits
from pushsum.base.documents import DocumentKind
from pushsum.base.hosts import join_address
from pushsum.base.private_files import sync_path
from pushsum.base.weights import to_float, to_units
from pushsum.core.state import ShareRecord, ShareState
from pushsum.errors import InvalidInputError, PeerStateError
from pushsum.identity.credentials import AUTHORITY_FILE_NAME, Credentials
from pushsum.network.addresses import open_listener, parse_address
from pushsum.network.sockets import Listener
from pushsum.peer import core_factory
from pushsum.peer.config import PeerConfig
from pushsum.peer.model_check import check_saved_schema
from pushsum.settings import SwarmSettings
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import BLOB_PREFIX, MARKER_NAME, STATE_NAME, Store
from pushsum.tensors.schema import TensorSchema

_DEFAULT_WEIGHT = 1.0
# A hint only: it is never synced, and a missing or damaged file means that any free port is used.
_PORT_FILE_NAME = "peer.port"
_IPV4_WILDCARD, _IPV6_WILDCARD = "0.0.0.0", "::"
_GLOBAL_IPV6_NETWORK = ipaddress.IPv6Network("2000::/3")
# A documentation address, which matches only the default route.
_ROUTE_LOOKUP_ADDRESS = ("2001:db8::1", 9)

_logger = logging.getLogger(__name__)


def validate_join(config: PeerConfig) -> TensorSchema | None:
    """Check `model` and `weight`, and return the model's schema if there is a model."""
    if config.weight is not None:
        to_units(config.weight)
    if config.model is None:
        if not Path(config.data_directory).exists():
            raise _create_missing_model_error(config)
        return None
    schema = TensorSchema.from_tensors(config.model)
    schema.flatten(config.model)
    return schema


def open_store(config: PeerConfig, resources: contextlib.ExitStack) -> Store[ShareState, ShareRecord]:
    """Lock the data directory until `resources` is closed."""
    # A data directory is deleted after `leave`, and the authority's key cannot be replaced.
    if os.path.exists(Path(config.data_directory) / AUTHORITY_FILE_NAME):
        raise InvalidInputError(
            f"data directory {config.data_directory} is a swarm directory: it contains {AUTHORITY_FILE_NAME}; "
            "pass a new directory for this peer's state"
        )
    return resources.enter_context(contextlib.closing(core_factory.open_store(LocalDirectory(config.data_directory))))


def load_state(
    config: PeerConfig,
    credentials: Credentials,
    settings: SwarmSettings,
    schema: TensorSchema | None,
    store: Store[ShareState, ShareRecord],
) -> ShareState:
    """Return the saved state, or save and return a new peer's."""
    state = store.recover()
    if state is not None:
        _check_resume(config, credentials, schema, state)
        # Signed documents play no part yet: a peer that did not open could never receive the one that reverts them.
        if config.budget and (schema or not state.generation_number):
            config.budget.check_minimums(schema or state.schema, credentials.settings)
        return state
    if config.model is None or schema is None:
        raise _create_missing_model_error(config)
    if config.budget:
        config.budget.check_minimums(schema, settings)
    weight = _DEFAULT_WEIGHT if config.weight is None else config.weight
    credentials.identity.limits.check_contribution("the join", weight)
    model, rng = schema.flatten(config.model), random.SystemRandom()
    state = core_factory.create_state(credentials.swarm_id, schema, model, weight, adopt=config.adopt, rng=rng)
    store.create(state)
    if config.adopt and not config.seeds:
        _logger.warning("adopt has no effect without seeds: the peer joined with the values of model")
    return state


def is_new_peer(state: ShareState) -> bool:
    """Return whether no earlier opening of the data directory has returned."""
    return state.pending_join is not None


def discard_join(data_directory: Path) -> None:
    """Delete the files of a join that was never acknowledged. The directory and its other files stay."""
    try:
        # The marker goes first: without the state file, it would make the directory corrupt.
        blob_names = [path.name for path in data_directory.glob(f"{BLOB_PREFIX}*")]
        for name in (MARKER_NAME, STATE_NAME, *blob_names, _PORT_FILE_NAME, *(kind.file_name for kind in DocumentKind)):
            (data_directory / name).unlink(missing_ok=True)
            sync_path(data_directory)
    except OSError as error:
        _logger.warning("cannot delete the refused join in %s: %s", data_directory, error)


async def bind_listener(listen: str, data_directory: Path) -> Listener:
    """Listen on `listen`. Port 0 means the previous port if it is free, since other peers have saved that one."""
    host, port = parse_address(listen, allow_any_port=True)
    if host == _IPV4_WILDCARD and socket.has_dualstack_ipv6():
        host = _IPV6_WILDCARD
    if port == 0:
        with contextlib.suppress(OSError, ValueError):
            previous_address = join_address(host, int((data_directory / _PORT_FILE_NAME).read_bytes()))
            return await open_listener(*parse_address(previous_address))
    try:
        return await open_listener(host, port)
    except OSError as error:
        raise InvalidInputError(f"cannot listen on {listen}: {error.strerror or error}") from error


def save_port(listener: socket.socket, data_directory: Path) -> None:
    path = data_directory / _PORT_FILE_NAME
    with contextlib.suppress(OSError):
        path.touch(mode=0o600)
        path.write_bytes(b"%d\n" % listener.getsockname()[1])


def get_advertised_address(advertise: str | None, listener: socket.socket) -> str:
    """Return `advertise`, or the listener's own address. An advertised port 0 stands for the listener's port."""
    host, port = listener.getsockname()[:2]
    if advertise is None:
        return join_address(_IPV4_WILDCARD if host == _IPV6_WILDCARD else host, port)
    advertised_host, advertised_port = parse_address(advertise, allow_any_port=True)
    return join_address(advertised_host, advertised_port or port)


def get_alternate_address(listener: socket.socket) -> str | None:
    """Return this host's global IPv6 "[host]:port" if `listener` is a wildcard that accepts IPv6."""
    host, port = listener.getsockname()[:2]
    if host == _IPV6_WILDCARD:
        with contextlib.suppress(OSError), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as udp_socket:
            # Connecting a UDP socket selects a source address and sends nothing.
            udp_socket.connect(_ROUTE_LOOKUP_ADDRESS)
            source_host = udp_socket.getsockname()[0]
            if ipaddress.IPv6Address(source_host) in _GLOBAL_IPV6_NETWORK:
                return join_address(source_host, port)
    return None


def _check_resume(config: PeerConfig, credentials: Credentials, schema: TensorSchema | None, state: ShareState) -> None:
    directory = config.data_directory
    if state.swarm_id != credentials.swarm_id:
        raise InvalidInputError(
            f"data directory {directory} belongs to swarm {state.swarm_id}, "
            f"but the credentials are for another swarm, {credentials.swarm_id}"
        )
    # Otherwise the check waits for the first contact, which may bring a generation with that schema.
    if not (config.seeds or state.knows_other_peers):
        check_saved_schema(config, state, schema)
    if state.has_left:
        raise PeerStateError(f"the peer in {directory} has left its swarm; join again with a new data directory")
    _check_saved_contributions(credentials.identity.limits, state, f"data directory {directory}")
    if config.weight is not None and to_units(config.weight) != state.joined_weight:
        _logger.warning(
            "ignoring weight=%g: the peer in %s joined with weight %g",
            config.weight,
            directory,
            to_float(state.joined_weight),
        )


def _check_saved_contributions(limits: DeviceLimits, state: ShareState, subject: str) -> None:
    """Other peers would refuse what was saved under an earlier certificate, and it must not be dropped."""
    logs, peer_id = state.replica.logs, state.replica.peer_id
    has_update = any(log.unsealed_indexes and log.unsealed_indexes[1] for log in logs)
    has_update |= any(each.has_update and each.entry_id.author_id == peer_id for log in logs for each in log.entries)
    limits.check_contribution(subject, to_float(state.joined_weight), has_plain_update=has_update)


def _create_missing_model_error(config: PeerConfig) -> InvalidInputError:
    return InvalidInputError(f"model is required: data directory {config.data_directory} holds no peer to resume")
