"""A Kafka source follows wallets. A deploy adds the field `points`, and a wallet earns 50. The deploy is rolled back, the wallet takes a
deposit, and the deploy is made again, each by `skald upgrade`. Skald keeps the points throughout. It fails if the wallet's last state in
the topic lacks them, while the source runs on. With CONTROL=1 the deposit comes after the second deploy."""
import atexit
import json
from connect import Connect
from harness import CONTROL, Cluster, build, need, skald, until, verdict
from operating import run


def deposit(amount):
    need(c.call("wallet/ada/deposit", {"amount": amount})[0] == 200, "a deposit failed")


def states():
    return [json.loads(value).get("state") for _, value in kafka.read("changes")]


old, new = build("Wallets.java", 1), build("Wallets.java", 2)
c = Cluster("Wallets", old, start=False)
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up")
run(c, "upgrade", "--classpath", new)
kafka = Connect(c)
kafka.source("changes")
deposit(500)
need(until(states, 60), "the source did not work")

run(c, "upgrade", "--classpath", old)
if not CONTROL:
    deposit(5)
    until(lambda: len(states()) > 1, 15)
run(c, "upgrade", "--classpath", new)
if CONTROL:
    deposit(5)
until(lambda: len(states()) > 1 or kafka.failure("changes"), 60)

stored, written, failures = c.state("wallet/ada"), states(), kafka.failure("changes")
need(stored == {"points": 50, "balance": 505}, f"the wallet is {stored}")
verdict(written[-1] == stored or failures, f"the wallet is {stored}, and the topic has {written}; failures: {failures}")
