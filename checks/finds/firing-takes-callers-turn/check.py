"""Each deposit sets a due schedule again, whose handler is quick except at eight large accounts. The node has three
loops, and meets no fault. It fails if a deposit that got 200 is not in its account's balance. This is a race, so the
load lasts up to two minutes. With CONTROL=1 no account is large."""
import collections
import threading
import time
from harness import CONTROL, Cluster, javac, need, verdict

SECONDS, BATCH = 120, 200


def call(key, handler, body=None, **more):
    return dict(type="account", key=key, handler=handler, body=body or {}, **more)


def deposit(key):
    """Sends an audit and some deposits, repeats each until it gets 200, and then reads the account."""
    while time.time() < began + SECONDS and not wrong:
        numbers = range(answered[key], answered[key] + BATCH)
        calls = [call(key, "audit")] + [call(key, "deposit", idempotencyKey=f"d{n}") for n in numbers]
        while calls:
            status, answers = c.ask("POST", "/v1/batch", calls)
            if status == 200:
                calls = [each for each, answer in zip(calls, answers) if answer["status"] != 200]
            time.sleep(0.05 if calls else 0)
        answered[key] += BATCH
        state = c.state("account/" + key)
        if state["balance"] != answered[key]:
            wrong[key] = state["balance"], time.time() - began


c = Cluster("Ledgers", javac("Ledgers.java"), nodes=1, options=["--loops", 3, "--shards", 6])
opens = [call(f"large:{i}", "open", {"large": not CONTROL}) for i in range(8)]
need(all(answer["status"] == 200 for answer in c.ask("POST", "/v1/batch", opens)[1]), "an account did not open")
answered, wrong, began = collections.Counter(), {}, time.time()
clients = [threading.Thread(target=deposit, args=(f"small{i}",)) for i in range(30)]
for client in clients:
    client.start()
for client in clients:
    client.join()
need(sum(answered.values()) > 0, "no deposit was answered")
for key, (balance, seconds) in wrong.items():
    verdict(False, f"after {seconds:.0f} s, {answered[key]} deposits to one account had got 200, and it held {balance}")
verdict(True, f"all {sum(answered.values())} deposits that got 200 are in their balances")
