"""SeaweedFS, in the router's namespace, with made-up credentials."""
import atexit
import json
import subprocess
import urllib.request
from pathlib import Path

from cluster import until
from network import BASE_PORT, ROUTER

STORE, FILER, FOLDER = BASE_PORT + 900, BASE_PORT + 902, "/buckets/backups/lab/archive/"
NAME, ENDPOINT = "s3://backups/lab", f"http://{ROUTER}:{STORE}"
SECRETS = {"SKALD_BACKUP_KEY": "5c" * 32, "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "a-secret-of-the-check"}
SETTINGS = {"backup.to": NAME, "backup.endpoint": ENDPOINT, "backup.every": "1m", "backup.keep": 100, "backup.continuous": "true"}


def send(method, path, body=None, port=FILER):
    """The body of a good answer, or None."""
    request = urllib.request.Request(f"http://{ROUTER}:{port}{path}", body, {"Accept": "application/json"}, method=method)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as answer:
            return answer.read()
    except OSError:
        return None


def start(folder):
    folder.mkdir()
    keys = {"accessKey": SECRETS["AWS_ACCESS_KEY_ID"], "secretKey": SECRETS["AWS_SECRET_ACCESS_KEY"]}
    (folder / "users.json").write_text(json.dumps({"identities": [{"name": "test", "actions": ["Read", "Write", "List"], "credentials": [keys]}]}))
    command = f"""weed -logtostderr server -dir=. -ip={ROUTER} -ip.bind={ROUTER} -master.telemetry=false -master.peers=none
        -master.volumeSizeLimitMB=100 -volume.max=100 -volume.minFreeSpace=0 -filer.localSocket=filer.sock
        -s3 -s3.config=users.json -s3.port.iceberg=0 -s3.localSocket=s3.sock""".split()
    for server, port in zip(("s3", "filer", "volume", "master"), range(STORE, STORE + 8, 2)):
        command += [f"-{server}.port={port}", f"-{server}.port.grpc={port + 1}"]
        atexit.register(Path(f"/tmp/seaweedfs-{server}-grpc-{port + 1}.sock").unlink, missing_ok=True)
    with open(folder / "weed.log", "w") as log:
        subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)
    if not until(lambda: send("GET", "/status", port=STORE) is not None and send("POST", "/buckets/backups/") is not None, 90, 1):
        raise SystemExit("SeaweedFS did not start")
    if not until(lambda: json.loads(send("GET", FOLDER) or "{}").get("Entries"), 120, 1):
        raise SystemExit("the archive did not begin")


def objects_before(second, count):
    """The archive's largest objects of the five seconds before that one. A name begins with its time."""
    entries = json.loads(send("GET", FOLDER + "?limit=100000"))["Entries"]
    near = [entry for entry in entries if second - 5 <= int(entry["FullPath"][len(FOLDER):][:15]) / 1000 < second]
    return [entry["FullPath"] for entry in sorted(near, key=lambda entry: -entry["FileSize"])[:count]]
