"""Fixtures are archives of data directories and expected.json. This module also runs under pushsum 0.1.0."""

import dataclasses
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
