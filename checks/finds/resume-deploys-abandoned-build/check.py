"""An upgrade to a faulty build 2 is stopped with Ctrl-C while it restarts the second node. The operator rolls back to
build 1, which stops, since with that node down no other can go. They start the node and, as the manual says for a command
that has stopped, run it again with --resume. That must finish the rollback, or refuse. It fails if it puts build 2 on
every node. CONTROL=1 starts the node before the rollback, which then does not stop."""
import atexit
import signal
import subprocess
from harness import CHECKOUT, CONTROL, PROCS, Cluster, build, need, skald, until, verdict
from operating import run

sound, faulty = build("Shop.java", 1), build("Shop.java", 2)
c = Cluster("Shop", sound, start=False)
c.alive = lambda: [0, 1, 2]
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
need(c.wait_healthy(), "the cluster is not steady")

deploy = subprocess.Popen(
    [CHECKOUT + "/bin/skald", "upgrade", "--dir", c.dir, "--classpath", faulty],
    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
)
PROCS.append(deploy)
need(until(lambda: not c.healthy(0), 120, 0.01), "the upgrade did not reach n1")
need(until(lambda: c.healthy(0), 120, 0.01), "n1 did not come back")
need(until(lambda: not c.healthy(1), 120, 0.01), "the upgrade did not reach n2")
deploy.send_signal(signal.SIGINT)
deploy.wait()
need(until(lambda: c.once(1, "GET", "/health/alive")[0] == 0, 60), "n2 did not stop")

if CONTROL:
    need(until(lambda: skald("up", "--dir", c.dir)[0] == 0 and c.healthy(1), 60), "n2 did not start")
code, said = skald("upgrade", "--dir", c.dir, "--classpath", sound, "--timeout", 90 if CONTROL else 15)
print("rollback:", code, said, flush=True)
if code:
    run(c, "up")
    need(c.wait_healthy(), "the cluster is not steady")
    code, said = skald("upgrade", "--dir", c.dir, "--resume")
    print("--resume:", code, said, flush=True)
if code:
    run(c, "upgrade", "--classpath", sound)

need(c.wait_healthy(), "the cluster is not steady")
wallets = [f"wallet/w{i}" for i in range(30)]
need(all(c.call(wallet + "/deposit", {"cents": 100})[0] == 200 for wallet in wallets), "a deposit failed")
wrong = sum(c.state(wallet) != {"cents": 100} for wallet in wallets)
verdict(not wrong, f"after the rollback exited with 0, the faulty build took {wrong} of {len(wallets)} deposits")
