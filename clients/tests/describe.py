"""Saves the descriptions that real nodes of Notes.java and of Tidewell serve."""

import tempfile
from pathlib import Path

import cluster

with tempfile.TemporaryDirectory() as folder:
    nodes = {"notes": cluster.notes(Path(folder, "notes")), "tidewell": cluster.tidewell(Path(folder, "tidewell"), 1)}
    for name, starting in nodes.items():
        with starting as node:
            (cluster.BUILT / f"{name}.json").write_bytes(node.request("GET", "/v1/openapi.json").data)
