"""Follows docs/containers.md with real nodes, in a namespace that enforces the restricted pod policy."""

import json
import os
import re
import shutil
import signal
import tempfile
import time
import unittest
from pathlib import Path

import bucket
from control_plane import ControlPlane, free_ports, http, until
from kubelet import ROOT, Kubelet

CHART = ROOT / "deploy/helm/skald"
ROLL = ROOT / "deploy/roll-pods"
PODS = "/api/v1/namespaces/prod/pods"
GUARD = "/apis/apps/v1/namespaces/prod/deployments/shop-guard"
ZONES = {"n1": "a", "n2": "b", "n3": "c"}


def host_of(node):
    return f"shop-{node}-0.shop.prod.svc"


class ChartTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(tempfile.mkdtemp(prefix="skald-kubernetes-"))
        self.addCleanup(shutil.rmtree, self.folder)
        self.plane = ControlPlane(self.folder)
        self.sh = self.plane.run
        self.port = free_ports(3)
        self.zones = ZONES
        values = {
            "image": "shop:1",
            "mainClass": "dev.skald.tidewell.Main",
            "nodes": ZONES,
            "port": self.port,
            "resources": {"requests": {"cpu": "1"}},
        }
        (self.folder / "values.json").write_text(json.dumps(values))

    def test_bad_values_are_refused(self):
        self.sh("helm", "lint", "--strict", CHART, "--values=values.json")
        for setting, reason in {
            "image=": "image",
            "imgae=shop:2": "imgae",
            "nodes.web=a": "web",
            "nodes.n3=a": "fewer than three zones",
            "routers.nodes={n4}": "under nodes too",
            "nodes.n3=a,nodes.n4=c,routers.nodes={n4}": "fewer than three zones",
            "replicas=4": "replicas",
            "replicas=5": "need five nodes",
            "replicas=5,nodes.n4=a,nodes.n5=a": "three of five",
            "found=true": "rather than helm template",
            "restore=true": "backup.secret",
            "backup.to=/backups": "s3://",
            "backup.to=s3://backups/shop,backup.secret=s3": "backup.endpoint",
        }.items():
            with self.subTest(setting):
                said = self.sh("helm", "template", "shop", CHART, "--values=values.json", "--set", setting, fails=True)
                self.assertIn(reason, said)

    def test_the_life_of_a_cluster(self):
        self.follow(
            self.start_kubernetes,
            self.start_object_storage,
            self.install,
            self.each_node_has_its_zone_and_only_its_own_key,
            self.nothing_is_evicted_while_a_node_is_silent_though_its_pod_is_ready,
            self.an_upgrade_stops_no_node_and_the_script_one_at_a_time,
            self.a_node_is_added_and_goes_only_once_it_is_removed,
            self.a_cluster_that_has_lost_every_volume_is_not_founded_again,
            self.it_is_restored_from_a_scheduled_backup,
            self.every_option_meets_the_policy,
        )

    def test_an_install_that_waits(self):
        self.follow(self.start_kubernetes, self.install_and_wait, self.a_rollback_to_the_founding_founds_nothing)

    def install_and_wait(self):
        self.install(wait=True)

    def a_rollback_to_the_founding_founds_nothing(self):
        self.helm("upgrade", "found=false")
        self.sh("kubectl", "scale", "statefulsets", "--all", "--replicas=0")
        until(
            "the nodes are gone", lambda: not any(self.kubelet.pod(f"shop-{n}-0").process.poll() is None for n in ZONES)
        )
        shutil.rmtree(self.folder / "volumes")
        self.sh("kubectl", "scale", "statefulsets", "--all", "--replicas=1")
        self.sh("helm", "rollback", "shop", "1")
        self.sh("kubectl", "wait", "--for=condition=complete", "job/shop-found-1", "--timeout=200s")
        until("n2 says that it waits", lambda: "empty disk" in self.ask("GET", "/health")[1])

    @unittest.skipUnless(os.environ.get("SIX_NODES"), "set SIX_NODES=1")
    def test_waves(self):
        self.zones = ZONES | {"n4": "a", "n5": "b", "n6": "c"}
        self.follow(self.start_kubernetes, self.install, self.pods_go_in_waves_and_meanwhile_none_is_evicted)

    @unittest.skipUnless(os.environ.get("SIX_NODES"), "set SIX_NODES=1")
    def test_routers(self):
        self.follow(self.start_kubernetes, self.routers_are_founded_and_rolled_with_the_nodes)

    def routers_are_founded_and_rolled_with_the_nodes(self):
        routers = ["n4", "n5"]
        self.make_files("prod", "init", "--shards=3", "--routers=" + ",".join(map(host_of, routers)))
        for router in routers:
            self.create_secret("prod", router)
        values = "nodes.n4=a,nodes.n5=b,routers.nodes={n4,n5},routers.resources.requests.cpu=2"
        notes = self.helm("install", "found=true", values)
        self.assertEqual([node for node in [*ZONES, *routers] if host_of(node) in notes], routers)
        self.await_budget(1)
        cpus = [pod["spec"]["containers"][0]["resources"]["requests"]["cpu"] for pod in self.node_pods()]
        self.assertEqual(cpus, ["1", "1", "1", "2", "2"])
        selector = self.plane.api("GET", "/api/v1/namespaces/prod/services/shop-routers")["spec"]["selector"]
        chosen = [pod for pod in self.node_pods() if selector.items() <= pod["metadata"]["labels"].items()]
        self.assertEqual([pod["metadata"]["name"] for pod in chosen], ["shop-n4-0", "shop-n5-0"])
        self.assertEqual(self.deposit("first"), 5)

        before = self.uids()
        roll = self.plane.spawn(ROLL, "shop", "prod", "--dir=prod", "--wave=3")
        until("the roll ends", lambda: roll.poll() is not None, seconds=600)
        self.assertEqual((roll.returncode, len(self.uids() - before)), (0, 5))
        read = self.ask("GET", "/v1/objects/wallet/ann", node="n4")[1]
        self.assertEqual(json.loads(read)["state"]["balance"], 5)

    def follow(self, *steps):
        for step in steps:
            began = time.monotonic()
            try:
                step()
            except Exception:
                for log in sorted(self.folder.glob("*.log")):
                    print(f"--- {log.name}", *log.read_text().splitlines()[-15:], sep="\n")
                raise
            print(f"{step.__name__}: {time.monotonic() - began:.0f} s", flush=True)

    def start_kubernetes(self):
        self.addCleanup(self.plane.stop)
        self.plane.start()
        self.kubelet = Kubelet(self.plane)
        self.kubelet.start()
        self.addCleanup(self.kubelet.stop)
        for host in ("a1", "a2", "a3", "a4", "b1", "b2", "c1", "c2"):
            self.kubelet.add_host(host, zone=host[0])
        self.sh("kubectl", "create", "namespace", "prod")
        self.sh("kubectl", "label", "namespace", "prod", "pod-security.kubernetes.io/enforce=restricted")
        self.sh("kubectl", "config", "set-context", "--current", "--namespace=prod")
        self.sh("kubectl", "wait", "--for=create", "serviceaccount/default", "--timeout=240s")
        self.assertIn("violates PodSecurity", self.sh("kubectl", "run", "lax", "--image=shop:1", fails=True))

    def start_object_storage(self):
        self.endpoint = bucket.start(self.plane, self.addCleanup)
        secrets = [f"--from-literal={name}={value}" for name, value in bucket.SECRETS.items()]
        self.sh("kubectl", "create", "secret", "generic", "s3", *secrets)

    def make_files(self, folder, *command):
        hosts = ",".join(map(host_of, self.zones))
        options = [f"--dir={folder}", "--containers", "--memory=768MiB", f"--hosts={hosts}", f"--port={self.port - 10}"]
        never_called = f"--provider=http://127.0.0.1:{self.port}"
        self.sh("skald", *command, *options, never_called, "--zones=" + ",".join(self.zones.values()), **bucket.SECRETS)
        self.token = json.loads((self.folder / folder / "cluster.json").read_text())["adminToken"]
        for node in self.zones:
            self.create_secret(folder, node)

    def install(self, wait=False):
        self.make_files("prod", "init", f"--shards={len(self.zones)}")
        nodes = (f"nodes.{node}={zone}" for node, zone in self.zones.items())
        self.helm("install", "found=true", *nodes, wait=wait)
        self.assertIn("shop-founded-", self.sh("kubectl", "get", "configmaps"))
        self.await_budget(1)
        self.assertEqual(self.deposit("first"), 5)

    def each_node_has_its_zone_and_only_its_own_key(self):
        for node, zone in ZONES.items():
            pod = self.kubelet.pod(f"shop-{node}-0")
            self.assertEqual(pod.spec["nodeName"][0], zone)
            own = (self.folder / "prod" / node / "node.key").read_text()
            self.assertEqual([key.read_text() for key in pod.folder.glob("*/*.key")], [own])
            self.assertIn("-XX:ActiveProcessorCount=1\0", Path(f"/proc/{pod.process.pid}/cmdline").read_text())
            self.assertIn({"name": "SKALD_ZONE", "value": zone}, pod.spec["containers"][0]["env"])
            listen = {"name": "SKALD_PEER_LISTEN", "value": f"0.0.0.0:{self.port + 1}"}
            self.assertIn(listen, pod.spec["containers"][0]["env"])
        for name, files in {"shop-guard": {"authority.crt"}, "shop-found": {"authority.crt", "admin.tokens"}}.items():
            self.assertEqual({file.name for file in self.kubelet.pod(name).folder.glob("*/*")}, files)

    def nothing_is_evicted_while_a_node_is_silent_though_its_pod_is_ready(self):
        before = self.uids()
        silent = self.kubelet.pod("shop-n3-0")
        silent.probed = False
        silent.process.send_signal(signal.SIGSTOP)
        guard = f"http://{self.kubelet.pod('shop-guard').address}:{self.port + 2}/health"
        until("the guard names n3", lambda: "shop-n3-0" in http("GET", guard)[1])
        self.await_budget(0)
        self.assertIn("disruption budget", self.sh(ROLL, "shop", fails=True, ROLL_TIMEOUT="0"))
        self.assertIn("no more nodes", self.sh(ROLL, "shop", "prod", "--dir=prod", "--timeout=1", fails=True))
        self.assertEqual(self.plane.api("GET", GUARD)["spec"]["replicas"], 1)
        self.assertEqual(self.uids(), before)
        silent.process.send_signal(signal.SIGCONT)
        silent.probed = True

    def an_upgrade_stops_no_node_and_the_script_one_at_a_time(self):
        before = self.uids()
        schedule = f"backup.to=s3://backups/shop,backup.endpoint={self.endpoint},backup.secret=s3,backup.keep=48"
        self.helm("upgrade", "image=shop:2", schedule)
        self.sh("kubectl", "rollout", "status", "deployment/shop-guard")
        self.assertEqual(self.uids(), before)

        # With no host for it in its zone, the first pod does not come back.
        self.sh("kubectl", "cordon", "--selector=topology.kubernetes.io/zone=a")
        until("the roll fails at n1", lambda: "n1-0 is back" in self.sh(ROLL, "shop", fails=True, ROLL_TIMEOUT="2"))
        self.assertEqual(self.deposit("second"), 10)
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "shop-n2-0"}}
        self.assertEqual(self.plane.request("POST", f"{PODS}/shop-n2-0/eviction", eviction)[0], 429)
        self.assertEqual(len(self.uids() & before), 2)
        until("n1's next pod is made", lambda: len(self.uids()) == 3)
        self.sh("kubectl", "uncordon", "--selector=topology.kubernetes.io/zone=a")

        roll = self.plane.spawn(ROLL, "shop", "prod")

        def rolled():
            self.assertGreaterEqual(sum(pod["status"]["phase"] == "Running" for pod in self.node_pods()), 2)
            return roll.poll() is not None

        until("the roll ends", rolled, seconds=400)
        self.assertEqual(roll.returncode, 0)
        self.assertEqual([pod["spec"]["containers"][0]["image"] for pod in self.node_pods()], ["shop:2"] * 3)
        self.assertEqual(self.deposit("third"), 15)

        def backed_up(node):
            last = re.search(r"^skald_backup_last_seconds\S* (\S+)", self.ask("GET", "/metrics", node=node)[1], re.M)
            return last and float(last[1]) > 0

        until("the nodes have taken a backup", lambda: any(map(backed_up, ZONES)))

    def pods_go_in_waves_and_meanwhile_none_is_evicted(self):
        before = self.uids()
        roll = self.plane.spawn(ROLL, "shop", "prod", "--dir=prod", "--wave=2")
        self.await_budget(0)
        self.assertIn("no other roll", self.sh(ROLL, "shop", "prod", "--dir=prod", fails=True))
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "shop-n6-0"}}
        self.assertEqual(self.plane.request("POST", f"{PODS}/shop-n6-0/eviction", eviction)[0], 429)
        running, balances = set(), []

        def rolled():
            running.add(sum(pod["status"]["phase"] == "Running" for pod in self.node_pods()))
            if self.ask("GET", "/health")[0] == 200:
                balances.append(self.deposit(f"during-{len(balances)}"))
            return roll.poll() is not None

        until("the roll ends", rolled, seconds=600)
        self.assertEqual(roll.returncode, 0)
        self.assertEqual(min(running), 4)
        self.assertEqual(balances, [10 + 5 * i for i in range(len(balances))])
        self.assertEqual(len(self.uids() - before), 6)
        self.await_budget(1)
        self.helm("upgrade", *(f"nodes.{node}={zone}" for node, zone in self.zones.items()))

    def a_node_is_added_and_goes_only_once_it_is_removed(self):
        self.sh("skald", "add-node", "--dir=prod", "--host=shop-n4-0.shop.prod.svc", "--zone=a")
        self.create_secret("prod", "n4")
        misplaced = self.sh("skald", "node", "prod/n4/node.toml", fails=True, SKALD_ZONE="b")
        self.assertIn("n4 runs in the zone b, but it was made for a", misplaced)
        self.helm("upgrade", "nodes.n4=a")
        self.sh("kubectl", "rollout", "status", "deployment/shop-guard")
        self.await_budget(1)
        self.assertEqual(len({pod["spec"]["nodeName"] for pod in self.node_pods()}), 4)

        self.assertIn("This would stop n4", self.helm("upgrade", fails=True))
        self.sh("skald", "remove-node", "n4", "--dir=prod")
        self.helm("upgrade", "removed={n4}")
        until("n4's pod is gone", lambda: len(self.node_pods()) == 3)
        self.assertEqual(self.deposit("fourth"), 20)

    def a_cluster_that_has_lost_every_volume_is_not_founded_again(self):
        self.uninstall_and_empty_the_volumes()
        self.assertEqual(self.sh("kubectl", "get", "persistentvolumeclaims").count("Bound"), 4)

        self.helm("install", "found=true")
        self.assertEqual(self.sh("kubectl", "get", "jobs", "--output=name"), "")
        until("n2 says that it waits", lambda: "empty disk" in self.ask("GET", "/health")[1])

    def it_is_restored_from_a_scheduled_backup(self):
        self.uninstall_and_empty_the_volumes()
        self.sh("kubectl", "delete", "secret", *(f"shop-{node}" for node in ZONES))
        self.make_files("restored", "restore", "--from=s3://backups/shop", f"--endpoint={self.endpoint}")
        self.helm("install", "restore=true,backup.secret=s3")
        self.await_budget(1)
        # A repeat, of a deposit that came before the backup. The third may have come after it.
        self.assertIn(self.deposit("second"), (10, 15))

    def uninstall_and_empty_the_volumes(self):
        self.sh("helm", "uninstall", "shop")
        until("every pod is gone", lambda: not self.plane.api("GET", PODS)["items"])
        shutil.rmtree(self.folder / "volumes")

    def every_option_meets_the_policy(self):
        self.helm(
            "install",
            "nodeSelector.pool=none",  # So these pods are admitted, but never run.
            "restore=true,storage.className=fast,tolerations[0].operator=Exists,imagePullSecrets[0].name=pull",
            "mainClass=,nodes.n3=,allowFewerZones=true,javaOptions=-Dx=y,podAnnotations.team=shop",
            "env[0].name=GREETING,env[0].value=a: b,envFrom[0].secretRef.name=stripe",
            f"backup.to=s3://backups/shop,backup.endpoint=http://127.0.0.1:{self.port},backup.secret=s3,backup.keep=48",
            release="full",
        )
        until("every pod is admitted", lambda: len(self.node_pods("full")) == 3)
        spec = self.node_pods("full")[2]["spec"]
        node = spec["containers"][0]
        env = {variable["name"]: variable.get("value") for variable in node["env"]}
        self.assertEqual([env["SKALD_BACKUP_EVERY"], env["SKALD_BACKUP_KEEP"], env["GREETING"]], ["30m", "48", "a: b"])
        self.assertEqual([source["secretRef"]["name"] for source in node["envFrom"]], ["s3", "stripe"])
        self.assertEqual(node["args"], ["/etc/skald/node.toml"])
        self.assertEqual(spec["initContainers"][0]["volumeMounts"], node["volumeMounts"])
        self.assertNotIn("nodeAffinity", spec["affinity"])

    def helm(self, verb, *settings, release="shop", fails=False, wait=False):
        options = [f"--set={setting}" for setting in settings] + ["--wait"] * wait
        return self.sh("helm", verb, release, CHART, "--values=values.json", *options, fails=fails)

    def create_secret(self, folder, node):
        self.sh("kubectl", "create", "secret", "generic", f"shop-{node}", f"--from-file={folder}/{node}")

    def node_pods(self, release="shop"):
        """Those that are not being deleted, by name."""
        pods = self.plane.api("GET", f"{PODS}?labelSelector=skald.dev/node,app.kubernetes.io/instance={release}")
        return [pod for pod in pods["items"] if "deletionTimestamp" not in pod["metadata"]]

    def uids(self):
        return {pod["metadata"]["uid"] for pod in self.node_pods()}

    def await_budget(self, evictions):
        path = "/apis/policy/v1/namespaces/prod/poddisruptionbudgets/shop"
        until(
            f"the budget allows {evictions} evictions",
            lambda: self.plane.api("GET", path)["status"]["disruptionsAllowed"] == evictions,
        )

    def ask(self, method, path, body=None, key=None, node="n2"):
        headers = {"Authorization": f"Bearer {self.token}"} | ({"Idempotency-Key": key} if key else {})
        return http(method, f"https://{self.kubelet.pod(f'shop-{node}-0').address}:{self.port}{path}", body, headers)

    def deposit(self, key):
        """Adds 5 to a wallet, and returns its balance."""
        wallet = "/v1/objects/wallet/ann"
        until("a deposit is made", lambda: self.ask("POST", wallet + "/deposit", {"amount": 5}, key)[0] == 200)
        read = until("the wallet is read", lambda: (answer := self.ask("GET", wallet))[0] == 200 and answer[1])
        return json.loads(read)["state"]["balance"]
