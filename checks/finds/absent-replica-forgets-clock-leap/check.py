"""Keys are kept for 30 s. n3 is paused for 30 s, deposits are made, and every clock leaps two days while n1 and n2 run.
n3 resumes and comes to lead. Each deposit is repeated within its retention, and none may apply twice.
CONTROL=1 pauses n3 only just before the deposits. It needs gcc."""
import signal
import time
from clocks import Clocked
from harness import CONTROL, javac, need, verdict

RETENTION, WALLETS = 30, range(40)
c = Clocked("Till", javac("../Till.java"), 3, ["--shards", 8, "--set", f"retention={RETENTION}s"])
c.start_all()


def deposit_to_each(node):
    c.alive = lambda: [node]
    for i in WALLETS:
        need(c.call(f"wallet/w{i}/deposit", {"amount": 1}, f"pay-{i}")[0] == 200, "a deposit failed")


time.sleep(3)
c.procs[2].send_signal(signal.SIGSTOP)
time.sleep(3 if CONTROL else RETENTION)
began = time.time()
deposit_to_each(0)
for node in range(3):
    c.set_error(node, 2 * 86_400_000)
time.sleep(3)
c.procs[2].send_signal(signal.SIGCONT)
need(c.wait_healthy(10), "n3 did not catch up")
time.sleep(5)
c.kill(0, signal.SIGTERM)
deposit_to_each(1)
age = time.time() - began
need(age < RETENTION - 1, "the repeats came too late")
twice = sum(c.state(f"wallet/w{i}")["count"] > 1 for i in WALLETS)
verdict(not twice, f"{twice} of {len(WALLETS)} deposits applied twice, within {age:.0f} s of a {RETENTION} s retention")
