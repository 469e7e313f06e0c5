"""Fixtures are archives of data directories and expected.json. This module also runs under pushsum 0.1.0."""

import dataclasses
import hashlib
import io
import json
import tarfile

import numpy as np


def convert_to_json(value):
    return value.tolist() if isinstance(value, np.ndarray) else dataclasses.asdict(value)


def write_archive(path, directories, expected):
    files = {f"{directory}/{name}": data for directory, each in directories.items() for name, data in each.items()}
    files["expected.json"] = json.dumps(expected, default=convert_to_json).encode()
    path.parent.mkdir(parents=True, exist_ok=True)
    with tarfile.open(path.with_suffix(".txz"), "w:xz") as archive:
        for name, data in sorted(files.items()):
            header = tarfile.TarInfo(name)
            header.size = len(data)
            archive.addfile(header, io.BytesIO(data))


def read_archive(path):
    with tarfile.open(path.with_suffix(".txz")) as archive:
        files = {member.name: archive.extractfile(member).read() for member in archive}
    expected, directories = json.loads(files.pop("expected.json")), {}
    for file_path, data in files.items():
        directory, name = file_path.split("/")
        directories.setdefault(directory, {})[name] = data
    return directories, expected


def hash_array(values):
    return hashlib.sha256(np.ascontiguousarray(values).tobytes()).hexdigest()


def describe_format3_state(state):
    """Return what no migration may change."""
    replica = state.replica
    return {
        "peer_id": replica.peer_id,
        "weight_units": replica.weight_units,
        "checkpoint": (state.checkpoint or b"").decode(),
        "update_ids": list(state.receipts.recent),
        "heights": [
            sorted([key, each.head.height] for key, each in stripe.by_id.items()) for stripe in replica.accounts
        ],
        "branches": [
            sorted([key, each.header.head.height, hash_array(each.values)] for key, each in progress.branches.items())
            for progress in replica.progress
        ],
        "remainders": [hash_array(log.remainder) for log in replica.step_logs],
    }
