"""SeaweedFS on loopback, with the bucket "backups"."""

import json
from pathlib import Path

from control_plane import free_ports, http, until

SECRETS = {"SKALD_BACKUP_KEY": "5c" * 32, "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "a-secret-of-the-test"}


def start(plane, add_cleanup):
    """Returns its endpoint. It stops with the control plane."""
    credentials = {"accessKey": SECRETS["AWS_ACCESS_KEY_ID"], "secretKey": SECRETS["AWS_SECRET_ACCESS_KEY"]}
    user = {"name": "test", "actions": ["Read", "Write", "List"], "credentials": [credentials]}
    (plane.folder / "users.json").write_text(json.dumps({"identities": [user]}))
    (plane.folder / "bucket").mkdir()
    command = """
        weed -logtostderr server -dir=bucket -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none
        -master.volumeSizeLimitMB=100 -volume.max=100 -volume.minFreeSpace=0 -filer.localSocket=filer.sock
        -s3 -s3.config=users.json -s3.port.iceberg=0 -s3.localSocket=s3.sock""".split()
    base = free_ports(8)
    for server, port in zip(("s3", "filer", "volume", "master"), range(base, base + 8, 2)):
        command += [f"-{server}.port={port}", f"-{server}.port.grpc={port + 1}"]
        add_cleanup(Path(f"/tmp/seaweedfs-{server}-grpc-{port + 1}.sock").unlink, missing_ok=True)
    plane.spawn(*command)
    until("the bucket is made", lambda: http("POST", f"http://127.0.0.1:{base + 2}/buckets/backups/")[0] in (201, 409))
    until("the store serves", lambda: http("GET", f"http://127.0.0.1:{base}")[0])
    return f"http://127.0.0.1:{base}"
