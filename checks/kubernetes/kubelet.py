"""
Stands in for kubelets, a container engine, volumes and DNS, by running each pod's command as a plain process.

A pod gets a new loopback address in place of 0.0.0.0, and a folder in place of each mount. The JVMs look names up in
a hosts file. The image is the Dockerfile's ENTRYPOINT and ENV over this checkout's build.
"""

import base64
import json
import os
import re
import signal
import subprocess
import threading
import time
import traceback
from pathlib import Path

from control_plane import TIED, http

ROOT = Path(__file__).resolve().parents[2]
DOCKERFILE = (ROOT / "deploy/Dockerfile").read_text()
ENTRYPOINT = json.loads(re.search(r"^ENTRYPOINT (.*)", DOCKERFILE, re.M)[1])
IMAGE_ENV = dict(re.findall(r"^ENV (SKALD_\w+)=(.*)", DOCKERFILE, re.M))


class Kubelet:
    def __init__(self, plane):
        self.plane = plane
        self.folder = plane.folder
        self.pods = {}
        self.stopping = threading.Event()
        self.thread = threading.Thread(target=self.watch)

    def start(self):
        self.lay_out_image()
        self.thread.start()

    def stop(self):
        self.stopping.set()
        self.thread.join()
        for pod in self.pods.values():
            pod.join()

    def lay_out_image(self):
        def output(*command):
            return subprocess.check_output(command, text=True).strip()

        home = self.folder / "opt/skald"
        (home / "bin").mkdir(parents=True)
        (self.folder / "opt/app").mkdir()
        self.plane.run("cp", ROOT / "bin/skald", ROOT / "bin/find-jdk", home / "bin")
        self.plane.run("cp", "-r", output(ROOT / "bin/build"), home / "lib")
        self.plane.env |= {
            "PATH": f"{home}/bin:{os.environ['PATH']}",
            "SKALD_JAVA_HOME": output(ROOT / "bin/find-jdk", "--runtime"),
            "JAVA_TOOL_OPTIONS": f"-Djdk.net.hosts.file={self.folder}/hosts -XX:TieredStopAtLevel=1",
        }

    def add_host(self, name, zone):
        labels = {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": zone}
        status = {"capacity": {"cpu": "16", "memory": "64Gi", "pods": "100"}}
        self.plane.api("POST", "/api/v1/nodes", {"metadata": {"name": name, "labels": labels}, "status": status})
        self.plane.api("PATCH", f"/api/v1/nodes/{name}", {"spec": {"taints": None}})

    def pod(self, prefix):
        """The latest whose name starts so."""
        return [pod for pod in list(self.pods.values()) if pod.name.startswith(prefix)][-1]

    def watch(self):
        while not self.stopping.wait(0.3):
            try:
                self.provide_volumes()
                self.follow_pods()
            except AssertionError:  # As a kubelet does, it outlasts a request that the API server fails.
                traceback.print_exc()

    def provide_volumes(self):
        for claim in self.plane.api("GET", "/api/v1/persistentvolumeclaims")["items"]:
            if "volumeName" not in claim["spec"]:
                owner = {key: claim["metadata"][key] for key in ("namespace", "name", "uid")}
                spec = {
                    "claimRef": owner,
                    "accessModes": claim["spec"]["accessModes"],
                    "capacity": claim["spec"]["resources"]["requests"],
                    "hostPath": {"path": str(self.folder / "volumes" / owner["name"])},
                }
                self.plane.request(
                    "POST", "/api/v1/persistentvolumes", {"metadata": {"name": owner["uid"]}, "spec": spec}
                )

    def follow_pods(self):
        listed = {pod["metadata"]["uid"]: pod for pod in self.plane.api("GET", "/api/v1/pods")["items"]}
        for uid, pod in listed.items():
            if uid not in self.pods and "nodeName" in pod["spec"]:
                self.pods[uid] = Pod(self, pod, f"127.0.1.{len(self.pods) + 2}")
                self.pods[uid].start()
        for uid, pod in self.pods.items():
            pod.deleted = uid not in listed or "deletionTimestamp" in listed[uid]["metadata"]
        draft = self.folder / "hosts.new"
        draft.write_text("".join(pod.dns_record() for pod in self.pods.values() if pod.is_alive()))
        draft.replace(self.folder / "hosts")


class Pod(threading.Thread):
    def __init__(self, kubelet, pod, address):
        super().__init__(name=pod["metadata"]["name"])
        self.kubelet, self.plane, self.spec, self.address = kubelet, kubelet.plane, pod["spec"], address
        self.uid, self.namespace = pod["metadata"]["uid"], pod["metadata"]["namespace"]
        self.path = f"/api/v1/namespaces/{self.namespace}/pods/{self.name}"
        self.folder = kubelet.folder / "pods" / self.uid
        self.process = self.reported = None
        self.deleted = False
        # A test clears this to have the pod's status stand still, as when its host has just died.
        self.probed = True

    def dns_record(self):
        if "subdomain" not in self.spec:
            return ""
        return f"{self.address} {self.spec['hostname']}.{self.spec['subdomain']}.{self.namespace}.svc\n"

    def run(self):
        containers = self.spec.get("initContainers", []) + self.spec["containers"]
        succeeded = all(self.run_container(container) for container in containers)
        while not self.kubelet.stopping.wait(0.1):
            ended = self.deleted or self.spec["restartPolicy"] == "Never"
            self.report(("Succeeded" if succeeded else "Failed") if ended else "Running", False)
            options = {"gracePeriodSeconds": 0, "preconditions": {"uid": self.uid}}
            if self.deleted and self.plane.request("DELETE", self.path, options)[0] in (200, 404, 409):
                return

    def run_container(self, container):
        self.launch(container)
        probe = container.get("readinessProbe")
        while self.process.poll() is None:
            if self.kubelet.stopping.is_set() or self.deleted:
                os.killpg(self.process.pid, signal.SIGKILL if self.kubelet.stopping.is_set() else signal.SIGTERM)
            elif self.probed:
                ready = bool(probe) and self.passes(probe)
                if self.probed:
                    self.report("Running", ready)
            time.sleep(0.5)
        return self.process.returncode == 0

    def passes(self, probe):
        get = probe["httpGet"]
        url = f"{get['scheme'].lower()}://{self.address}:{get['port']}{get['path']}"
        return http("GET", url, timeout=probe["timeoutSeconds"] * probe["failureThreshold"])[0] == 200

    def report(self, phase, ready):
        status = {"phase": phase, "conditions": [{"type": "Ready", "status": str(ready)}]}
        patch = {"metadata": {"uid": self.uid}, "status": status}
        if status != self.reported and self.plane.request("PATCH", self.path + "/status", patch)[0] == 200:
            self.reported = status

    def launch(self, container):
        volumes = {volume["name"]: self.mount(volume) for volume in self.spec["volumes"]}
        swaps = {mount["mountPath"]: str(volumes[mount["name"]]) for mount in container["volumeMounts"]}
        swaps |= {"/opt/": f"{self.kubelet.folder}/opt/", "0.0.0.0": self.address}
        env = {}

        def local(text):
            text = re.sub("|".join(map(re.escape, swaps)), lambda found: swaps[found[0]], text)
            return re.sub(r"\$\((\w+)\)", lambda found: env.get(found[1], found[0]), text)

        env |= {name: local(value) for name, value in IMAGE_ENV.items()}
        for source in container.get("envFrom", []):
            env |= self.secret(source["secretRef"]["name"])
        for variable in container.get("env", []):
            if source := variable.get("valueFrom", {}).get("configMapKeyRef"):
                for found in self.plane.api("GET", "/api/v1/namespaces/prod/configmaps")["items"]:
                    if found["metadata"]["name"] == source["name"]:
                        env[variable["name"]] = found["data"][source["key"]]
            elif "valueFrom" in variable:
                kind, resource = variable["valueFrom"]["resourceFieldRef"]["resource"].split(".")
                env[variable["name"]] = container["resources"][kind][resource]
            else:
                env[variable["name"]] = local(variable["value"])
        command = [local(word) for word in container.get("command", ENTRYPOINT) + container.get("args", [])]
        with open(self.kubelet.folder / f"{self.name}.log", "a") as log:
            self.process = subprocess.Popen(
                TIED + command,
                cwd=self.folder,
                env=self.plane.env | env,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def mount(self, volume):
        if claim := volume.get("persistentVolumeClaim"):
            folder = self.kubelet.folder / "volumes" / claim["claimName"]
            folder.mkdir(parents=True, exist_ok=True)
            return folder
        folder, source = self.folder / volume["name"], volume["secret"]
        if not folder.exists():
            folder.mkdir(parents=True)
            files = self.secret(source["secretName"])
            for item in source.get("items", [{"key": key, "path": key} for key in files]):
                (folder / item["path"]).write_text(files[item["key"]])
                (folder / item["path"]).chmod(source["defaultMode"])
        return folder

    def secret(self, name):
        data = self.plane.api("GET", f"/api/v1/namespaces/{self.namespace}/secrets/{name}")["data"]
        return {key: base64.b64decode(value).decode() for key, value in data.items()}
