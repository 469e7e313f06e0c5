"""Serverless model averaging by durable, mass-conserving push-sum gossip."""

import importlib
from typing import TYPE_CHECKING, Any

from pushsum.errors import (
    BudgetError,
    CorruptDataError,
    CredentialsError,
    DirectoryInUseError,
    GenerationMismatchError,
    InvalidInputError,
    PeerStateError,
    PeerTimeoutError,
    PeerUnavailableError,
    PushsumError,
    StaleUpdateError,
    StepQueueFullError,
    StorageError,
    UpdateConflictError,
)

if TYPE_CHECKING:
    from pushsum.base.device_limits import DeviceLimits as DeviceLimits
    from pushsum.fleet.signed_settings import SignedSettings as SignedSettings
    from pushsum.health import Health as Health
    from pushsum.health import describe_health as describe_health
    from pushsum.identity.authority import sign_certificate_request as sign_certificate_request
    from pushsum.identity.authority import sign_generation as sign_generation
    from pushsum.identity.authority import sign_settings as sign_settings
    from pushsum.identity.certificate_requests import create_certificate_request as create_certificate_request
    from pushsum.identity.installation import install_certificate as install_certificate
    from pushsum.metrics.results import FleetMetrics as FleetMetrics
    from pushsum.metrics.results import MetricsWindow as MetricsWindow
    from pushsum.metrics.results import MetricValue as MetricValue
    from pushsum.network.shaping import Shaping as Shaping
    from pushsum.peer.client import Client as Client
    from pushsum.peer.holdings import read_holdings as read_holdings
    from pushsum.peer.interface import PeerInterface as PeerInterface
    from pushsum.peer.peer import Peer as Peer
    from pushsum.peer.remote import fetch_estimate as fetch_estimate
    from pushsum.peer.remote import fetch_fleet_metrics as fetch_fleet_metrics
    from pushsum.peer.run_budget import Budget as Budget
    from pushsum.results import AuditReport as AuditReport
    from pushsum.results import Estimate as Estimate
    from pushsum.results import Holdings as Holdings
    from pushsum.results import JoinReceipt as JoinReceipt
    from pushsum.results import Receipt as Receipt
    from pushsum.results import Status as Status
    from pushsum.training.jax import JaxTrainer as JaxTrainer
    from pushsum.training.job import JobEndReason as JobEndReason
    from pushsum.training.job import JobResult as JobResult
    from pushsum.training.job import run_training_job as run_training_job
    from pushsum.training.job_round import RoundContext as RoundContext
    from pushsum.training.job_schedule import WakeSchedule as WakeSchedule
    from pushsum.training.lightning import LightningCallback as LightningCallback
    from pushsum.training.settings import TrainerSettings as TrainerSettings
    from pushsum.training.torch import TorchTrainer as TorchTrainer
    from pushsum.training.trainer import Trainer as Trainer
    from pushsum.training.transformers import TransformersCallback as TransformersCallback

# Each needs an extra, and `from pushsum import *` must work without them.
_OPTIONAL_MODULES = {
    "JaxTrainer": "pushsum.training.jax",
    "LightningCallback": "pushsum.training.lightning",
    "TorchTrainer": "pushsum.training.torch",
    "TransformersCallback": "pushsum.training.transformers",
}

# Imported on first use, so that `pushsum --help` loads no NumPy and a peer loads no HTTP client.
_LAZY_MODULES = {
    "Budget": "pushsum.peer.run_budget",
    "Client": "pushsum.peer.client",
    "DeviceLimits": "pushsum.base.device_limits",
    "Peer": "pushsum.peer.peer",
    "PeerInterface": "pushsum.peer.interface",
    "RoundContext": "pushsum.training.job_round",
    "Shaping": "pushsum.network.shaping",
    "SignedSettings": "pushsum.fleet.signed_settings",
    "Trainer": "pushsum.training.trainer",
    "TrainerSettings": "pushsum.training.settings",
    "WakeSchedule": "pushsum.training.job_schedule",
    "create_certificate_request": "pushsum.identity.certificate_requests",
    "install_certificate": "pushsum.identity.installation",
    "read_holdings": "pushsum.peer.holdings",
    **dict.fromkeys(("sign_certificate_request", "sign_generation", "sign_settings"), "pushsum.identity.authority"),
    **dict.fromkeys(("AuditReport", "Estimate", "Holdings", "JoinReceipt", "Receipt", "Status"), "pushsum.results"),
    **dict.fromkeys(("FleetMetrics", "MetricsWindow", "MetricValue"), "pushsum.metrics.results"),
    **dict.fromkeys(("Health", "describe_health"), "pushsum.health"),
    **dict.fromkeys(("fetch_estimate", "fetch_fleet_metrics"), "pushsum.peer.remote"),
    **dict.fromkeys(("JobEndReason", "JobResult", "run_training_job"), "pushsum.training.job"),
    **_OPTIONAL_MODULES,
}

__all__ = [
    "BudgetError",
    "CorruptDataError",
    "CredentialsError",
    "DeviceLimits",
    "DirectoryInUseError",
    "GenerationMismatchError",
    "InvalidInputError",
    "PeerStateError",
    "PeerTimeoutError",
    "PeerUnavailableError",
    "PushsumError",
    "StaleUpdateError",
    "StepQueueFullError",
    "StorageError",
    "UpdateConflictError",
]
__all__ += [name for name in _LAZY_MODULES if name not in _OPTIONAL_MODULES]


def __getattr__(name: str) -> Any:
    if name not in _LAZY_MODULES:
        raise AttributeError(f"module 'pushsum' has no attribute {name!r}")
    return getattr(importlib.import_module(_LAZY_MODULES[name]), name)


def __dir__() -> list[str]:
    return sorted({*globals(), *__all__})
