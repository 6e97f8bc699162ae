"""A deposit is made under a retention of 40 s. Two nodes are restarted with 1 h, and `status` must not yet show that as in force. The third
follows. Every node is then down until the first retention has passed. A repeat must have no effect."""
import time
from harness import BASE, Cluster, need, skald, verdict

c = Cluster(options=["--provider", f"http://127.0.0.1:{BASE}", "--retention", "40s"])


def deposit():
    for n in range(12):
        need(c.call(f"wallet/w{n}/deposit", {"amount": 7}, key="once")[0] == 200, "a deposit failed")
    return {c.state(f"wallet/w{n}")["balance"] for n in range(12)}


def raise_on(nodes):
    for i in nodes:
        c.kill(i)
        path = f"{c.dir}/n{i + 1}/node.toml"
        text = open(path).read()
        open(path, "w").write(text.replace("40s", "1h"))
        c.start(i)
    need(c.wait_healthy(), "the cluster did not come back")


def in_force():
    return [line for line in skald("status", "--dir", c.dir)[1].splitlines() if "etention" in line]


raise_on([0, 1])
partly, began = in_force(), time.time()
deposit()
raise_on([2])
print(partly, in_force())
need(time.time() - began < 38, "the restart took too long")
for i in range(3):
    c.kill(i)
time.sleep(began + 48 - time.time())
c.start_all()
c.kill(0)
balances = deposit()
verdict(
    balances == {7} and "40" in str(partly), f"the wallets hold {balances}; before the third node, status said {partly}"
)
