"""An upgrade to build 2, which has a migration, stops after two of three nodes. The operator begins a rollback to build 1,
and ends it with Ctrl-C before it has touched a node. A backup is taken and restored. With several builds running, a restore
uses the newest, so every wallet must be readable, unless the backup warned. CONTROL=1 begins no rollback.
FROM names a release to run instead."""
import os
import json
import signal
import subprocess
import tempfile
from harness import BASE, CHECKOUT, CONTROL, PROCS, TMP, Cluster, need, skald, until, verdict
from operating import QUICK_JVM, kill_all, release
from restoring import compiled_for

checkout = release(os.environ["FROM"]) if os.environ.get("FROM") else CHECKOUT
old, new = (compiled_for(checkout, "Till.java", number) for number in (1, 2))
c = Cluster("Till", old, jvm=QUICK_JVM, checkout=checkout)
wallets = [f"wallet/w{i}" for i in range(12)]


def upgrade(classes):
    """Its command waits until this script has restarted the node, and fails for n3."""
    hook = f"test $0 != n3 && touch {TMP}/$0 && while test -e {TMP}/$0; do sleep 0.1; done"
    command = [checkout + "/bin/skald", "upgrade", "--dir", c.dir, "--classpath", classes, "--", "sh", "-c", hook, "{name}"]
    PROCS.append(
        subprocess.Popen(
            command, stdout=subprocess.PIPE, text=True, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
        )
    )
    return PROCS[-1]


deploy = upgrade(new)
for i in range(2):
    need(until(lambda: os.path.exists(f"{TMP}/n{i + 1}"), 120), "the upgrade did not reach a node")
    c.file = json.load(open(c.dir + "/cluster.json"))
    c.kill(i, 15)
    c.start(i)
    os.remove(f"{TMP}/n{i + 1}")
need(deploy.wait() == 1 and c.wait_healthy(), "the upgrade did not stop at n3")
need(all(c.call(wallet + "/deposit", {"cents": 199})[0] == 200 for wallet in wallets), "a deposit failed")
if not CONTROL:
    rollback = upgrade(old)
    need(any(line.startswith("Checking") for line in rollback.stdout), "the rollback did not begin")
    rollback.send_signal(signal.SIGINT)
    rollback.wait()
code, report = skald("backup", "--dir", c.dir, "--to", TMP + "/backups", checkout=checkout)
print(report, flush=True)
if code or "--classpath" in report:
    verdict("code" in report or "build" in report, "the backup warned or refused: " + report.splitlines()[0])
kill_all(c)
c.dir, c.procs = tempfile.mkdtemp(dir=TMP), {}
code, said = skald("restore", "--from", TMP + "/backups", "--port", BASE, "--dir", c.dir, checkout=checkout)
if code:
    verdict(False, "a backup that gave no warning can't be restored with its own code: " + said)
c.file = json.load(open(c.dir + "/cluster.json"))
c.start_all()
answers = [c.ask("GET", "/v1/objects/" + wallet, seconds=1) for wallet in wallets]
wrong = [answer for answer in answers if answer[0] != 200 or answer[1]["state"] != {"cents": 199}]
verdict(not wrong, f"{len(wrong)} of 12 wallets can't be read after a restore with the backup's own code {wrong[:1]}")
