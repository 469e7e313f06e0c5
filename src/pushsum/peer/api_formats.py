"""The bodies of the local API, encoded by the server and decoded by `Client`."""

import json
from typing import Any

from pushsum.arrays import Buffer, Tensors
from pushsum.fleet.metrics_results import FleetMetrics, MetricsWindow, MetricValue
from pushsum.results import Estimate, JoinReceipt
from pushsum.tensors.safetensors_io import decode_safetensors, encode_safetensors


def build_estimate_metadata(estimate: Estimate) -> dict[str, str]:
    return {name: json.dumps(getattr(estimate, name)) for name in ("round_index", "is_current", "generation")}


def encode_estimate(estimate: Estimate) -> list[Buffer]:
    return encode_safetensors(estimate.tensors, build_estimate_metadata(estimate))


def decode_estimate(body: Buffer) -> Estimate:
    tensors, fields = _decode_body(body)
    return Estimate(tensors, **fields)


def encode_join_receipt(receipt: JoinReceipt) -> list[Buffer]:
    metadata = {"weight": json.dumps(receipt.weight), "generation": json.dumps(receipt.generation)}
    return encode_safetensors(receipt.adopted_tensors or {}, metadata)


def decode_join_receipt(body: Buffer) -> JoinReceipt:
    tensors, fields = _decode_body(body)
    return JoinReceipt(fields["weight"], tensors or None, fields["generation"])


def parse_fleet_metrics(fields: dict[str, Any]) -> FleetMetrics:
    windows = (
        MetricsWindow(**window | {"metrics": {name: MetricValue(**value) for name, value in window["metrics"].items()}})
        for window in fields["windows"]
    )
    return FleetMetrics(fields["swarm_round"], fields["round_period_s"], tuple(windows))


def _decode_body(body: Buffer) -> tuple[Tensors, dict[str, Any]]:
    tensors, metadata = decode_safetensors(body)
    # Sorted by name, as `Peer` returns them.
    return dict(sorted(tensors.items())), {name: json.loads(text) for name, text in metadata.items()}
