"""A real etcd, API server, controller manager and scheduler on loopback, and the commands that talk to them."""

import json
import os
import secrets
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request

CONTROLLERS = "statefulset,deployment,replicaset,job,disruption,serviceaccount,garbagecollector,persistentvolume-binder"
# The kernel ends a child when its parent dies, however that happens.
TIED = ["setpriv", "--pdeathsig", "KILL"]


def free_ports(count):
    """The first of some ports in a row, below those that the kernel and the Java tests hand out."""
    low, high = map(int, os.environ.get("PORTS", "10000-14999").split("-"))
    while True:
        base = low + secrets.randbelow(high - low - count)
        try:
            for port in range(base, base + count):
                socket.create_server(("127.0.0.1", port)).close()
            return base
        except OSError:
            continue


def until(what, condition, seconds=240):
    """Waits for a condition, and returns its value."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"Gave up waiting until {what}"
        time.sleep(0.2)
    return value


def http(method, url, body=None, headers=None, timeout=30):
    """The status, or 0 for no answer, and the body. Like a kubelet's probe, it checks no certificate."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
    data = None if body is None else json.dumps(body).encode()
    try:
        with opener.open(urllib.request.Request(url, data, headers or {}, method=method), timeout=timeout) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except OSError as failure:
        return 0, str(failure)


class ControlPlane:
    def __init__(self, folder):
        self.folder = folder
        self.processes = []
        self.token = secrets.token_hex(16)
        self.port = free_ports(3)
        self.url = f"https://127.0.0.1:{self.port}"
        # Nothing is inherited that could point a command at another cluster.
        self.env = {"PATH": os.environ["PATH"], "HOME": str(folder), "KUBECONFIG": str(folder / "kubeconfig")}

    def start(self):
        etcd, peer = (f"http://127.0.0.1:{self.port + i}" for i in (1, 2))
        (self.folder / "tokens").write_text(f"{self.token},admin,admin,system:masters\n")
        self.run("openssl", "genrsa", "-out", "accounts.key", "2048")
        authority = f"--certificate-authority={self.folder}/certs/apiserver.crt"
        self.spawn(
            "etcd",
            f"--listen-client-urls={etcd}",
            f"--advertise-client-urls={etcd}",
            f"--listen-peer-urls={peer}",
            f"--initial-advertise-peer-urls={peer}",
            f"--initial-cluster=default={peer}",
        )
        self.spawn(
            "kube-apiserver",
            f"--etcd-servers={etcd}",
            f"--secure-port={self.port}",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            "--service-cluster-ip-range=192.0.2.0/24",
            "--cert-dir=certs",
            "--token-auth-file=tokens",
            "--authorization-mode=RBAC",
            f"--service-account-issuer={self.url}",
            "--service-account-key-file=accounts.key",
            "--service-account-signing-key-file=accounts.key",
        )
        until("the API server is ready", lambda: self.request("GET", "/readyz")[0] == 200)
        self.run("kubectl", "config", "set-cluster", "test", f"--server={self.url}", authority)
        self.run("kubectl", "config", "set-credentials", "admin", f"--token={self.token}")
        self.run("kubectl", "config", "set-context", "test", "--cluster=test", "--user=admin")
        self.run("kubectl", "config", "use-context", "test")
        client = ["--kubeconfig=kubeconfig", "--secure-port=0", "--leader-elect=false"]
        self.spawn("kube-scheduler", *client)
        self.spawn("kube-controller-manager", *client, f"--controllers={CONTROLLERS}")

    def stop(self):
        for process in self.processes:
            process.kill()
            process.wait()

    def spawn(self, *command):
        with open(self.folder / f"{os.path.basename(command[0])}.log", "w") as log:
            self.processes.append(
                subprocess.Popen([*TIED, *command], cwd=self.folder, env=self.env, stdout=log, stderr=log)
            )
        return self.processes[-1]

    def run(self, *command, fails=False, **env):
        """Runs a command, which must succeed or fail as expected, and returns all that it printed."""
        done = subprocess.run(
            [str(word) for word in command],
            cwd=self.folder,
            env=self.env | env,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=400,
        )
        assert (done.returncode != 0) == fails, f"{command} exited with {done.returncode}:\n{done.stdout}"
        return done.stdout

    def request(self, method, path, body=None):
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        return http(method, self.url + path, body, {"Authorization": f"Bearer {self.token}", "Content-Type": kind})

    def api(self, method, path, body=None):
        status, text = self.request(method, path, body)
        assert 200 <= status < 300, f"{method} {path}: {status} {text}"
        return json.loads(text)
