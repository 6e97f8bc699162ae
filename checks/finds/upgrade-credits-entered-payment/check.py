"""Under release 0.6.0, an operator enters a payment whose webhook is failing, and the sale completes. The cluster is
upgraded, the sale expires, and the provider's retry gets through. The manual says that it gets 409. It fails if the
wallet is credited as well. Two payments that 0.6.0 took from the webhook are repeated too.
CONTROL=1 begins on this build, and STAY=1 stays on 0.6.0. OLD is a built checkout of 0.6.0."""
import os
import time
import hooks
from harness import CHECKOUT, CONTROL, Cluster, need, until, verdict
from operating import await_format, kill_all, release, run

first = CHECKOUT if CONTROL else os.environ.get("OLD") or release("0.6.0")
cluster = Cluster("Hooks", hooks.compiled(first), nodes=1, checkout=first, options=["--retention", "15s"])
time.sleep(3)
created = time.time()


def signal(sale, name, value):
    need(cluster.ask("POST", f"/v1/sagas/sale/{sale}/signals/{name}", value)[0] == 200, f"{sale} took no {name}")


for sale in ("entered", "hooked"):
    cluster.saga("sale/" + sale, "a rope")
    signal(sale, "approved", "yes")
signal("entered", "paid", "evt_entered")
need(hooks.pay(cluster, "hooked", created) == 200, "a sound payment failed")
need(cluster.saga("sale/late", "a rope", 10)["status"] == "compensated", "the late sale did not time out")
need(hooks.pay(cluster, "late", created) == 200, "a late payment failed")
need(all(cluster.saga("sale/" + sale)["status"] == "completed" for sale in ("entered", "hooked")), "a sale is open")

if not CONTROL and not os.environ.get("STAY"):
    kill_all(cluster)
    run(cluster, "upgrade", "--classpath", hooks.compiled(CHECKOUT))
    cluster.start_all()
    await_format(cluster, 7)
sales = ("entered", "hooked", "late")
need(until(lambda: all(cluster.ask("GET", "/v1/sagas/sale/" + s)[0] == 410 for s in sales), 90, 1), "none expired")

answers = {sale: hooks.pay(cluster, sale, created) for sale in sales}
wallets = {sale: cluster.state("wallet/" + sale)["balance"] for sale in sales}
verdict(
    wallets == {"entered": 0, "hooked": 0, "late": 100},
    f"the entered sale completed, its event got {answers['entered']}, and its wallet has {wallets['entered']};"
    f" all answers are {answers}, and all wallets {wallets}; {len(cluster.listing('stalled'))} entries are listed",
)
