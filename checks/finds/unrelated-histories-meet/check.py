"""n1 and n2 give up n3, and take deposits. Then n3 and an older disk of n2 give up n1, and take other deposits. n1 starts beside them.
No node may answer from the other history or take a write into it, the clash must be logged, and nothing may be deleted:
once the operator keeps the first history, as the manual says, it must have all its deposits and none of the other's."""
import os
import shutil
import time
from harness import Cluster, need, skald, verdict
from operating import QUICK_JVM, data, errors, kill_all, run, running

WALLETS = [f"wallet/w{i}" for i in range(12)]
c = Cluster(jvm=QUICK_JVM)
wrong = []


def deposit(amount):
    for wallet in WALLETS:
        need(c.call(wallet + "/deposit", {"amount": amount})[0] == 200, "a deposit failed")


def expect(balance):
    states = [c.state(wallet) for wallet in WALLETS]
    wrong.extend(
        f"{state}, not {balance}" for state in states if isinstance(state, tuple) or state["balance"] != balance
    )


def go_on_without(lost, amount):
    for i in {0, 1, 2} - {lost}:
        c.start(i)
    need(running(c), "the nodes did not start")
    run(c, "assume-lost", f"n{lost + 1}", "--confirm", f"n{lost + 1}")
    deposit(amount)


def swap_disks_of_n2():
    disk = data(c, 1)
    os.rename(disk, disk + ".out")
    os.rename(disk + ".spare", disk)
    os.rename(disk + ".out", disk + ".spare")


deposit(1)
kill_all(c)
shutil.copytree(data(c, 1), data(c, 1) + ".spare")
go_on_without(2, 10)
kill_all(c)
swap_disks_of_n2()
go_on_without(0, 100)

c.start(0)
running(c)
time.sleep(10)

for wallet in WALLETS[:4]:
    status, answer = c.once(0, "GET", "/v1/objects/" + wallet, timeout=2)
    if status == 200 and answer["state"]["balance"] != 101:
        wrong.append(f"n1 answered {answer}")
if c.healthy(0):
    wrong.append("n1 says that it is healthy")
if not any("histor" in line for line in errors(c)):
    wrong.append("no node logged the clash")
print(skald("status", "--dir", c.dir)[1], *errors(c)[:2], sep="\n")
c.kill(0)
expect(101)

kill_all(c)
swap_disks_of_n2()
os.rename(data(c, 2), data(c, 2) + ".away")
c.start_all()
expect(11)
c.kill(1)
expect(11)
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
