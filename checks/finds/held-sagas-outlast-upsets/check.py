"""Checkouts with a deadline of 20 s are held after a restore. Their cluster is restarted, split, backed up and restored again, ends its
recovery with --all, and waits out the five minutes of grace. None may time out, complete or call out meanwhile. The manual's own commands
must then settle them all, with each card charged once and the stock and the wallet right."""

import json
import re
import subprocess
import time
from harness import BASE, CHECKOUT, TMP, Cluster, need, until, verdict
from operating import QUICK_JVM, kill_all
from restoring import Provider, back_up, lose_and_restore, operate, shards, split
from shoppers import each

lost, new = [f"o{n}" for n in range(20)], [f"o{n}" for n in range(20, 30)]
refunded, everyone = set(lost[::5]), lost + new
manual = open(CHECKOUT + "/docs/restore.md").read()


def check_out(name, country="GB", wait=0):
    cart = {"customer": "w", "lines": [{"sku": "s", "quantity": 1}], "walletAmount": 1, "cardAmount": 5, "card": "ok"}
    return c.saga(f"checkout/{name}", cart | {"address": {"country": country}}, wait=wait).get("status")


def follow(command):
    """Runs the manual's block that has this command."""
    block = next(block for block in re.findall(r"```sh\n(.*?)```", manual, re.S) if command in block)
    script = block.replace("skald ", CHECKOUT + "/bin/skald ").replace("--dir restored", "--dir " + c.dir)
    done = subprocess.run(["bash", "-e", "-c", script], cwd=TMP, capture_output=True, text=True)
    need(done.returncode == 0, f"{command}: {done.stdout}{done.stderr}")


def charges():
    return [(ref, f"id-{n}") for n, (path, ref, _) in enumerate(provider.ledger, 1) if path == "/v1/charges"]


def require_held(when):
    ends = set(each(check_out, everyone))
    if ends != {"running"} or len(provider.ledger) != made:
        verdict(False, f"{when}, the checkouts are {ends}, and {len(provider.ledger) - made} calls have been made")


def calls():
    return [row for row in c.listing("stalled") if "call" in row]


provider = Provider()
c = Cluster(options=["--provider", f"http://127.0.0.1:{BASE}", "--app", "checkoutDeadlineSeconds=20"], jvm=QUICK_JVM)
c.call("stock/s/restock", {"quantity": 100})
c.call("wallet/w/deposit", {"amount": 100})
backup = back_up(c)
ends = each(lambda name: check_out(name, "ZZ" if name in refunded else "GB", 60), lost)
need(ends.count("completed") == len(lost) - len(refunded), f"the lost checkouts ended as {ends}")
print(lose_and_restore(c, backup))
print(operate(c, "release-calls"))
each(check_out, everyone)
need(until(lambda: len(calls()) == len(everyone), 60, 1), "the charges are not listed")

# Half go on to wait for their decision, and the others still wait for their call.
with open(TMP + "/charged.json", "w") as file:
    json.dump(dict(charges()), file)
for row in calls():
    if row["key"] in lost[:10]:
        operate(
            c,
            "resolve",
            f"checkout/{row['key']}",
            row["call"],
            "--applied",
            "--result",
            f'"{dict(charges())[row["key"]]}"',
        )
made = len(provider.ledger)
kill_all(c)
c.start_all()
for shard in shards(c):
    split(c, shard)
require_held("after a restart and splits")
lose_and_restore(c, back_up(c))
operate(c, "release-calls")
print(operate(c, "end-recovery", "--all"))
time.sleep(340)
require_held("after a second restore and its grace")
print(operate(c, "stalled"))

each(lambda name: c.ask("POST", f"/v1/sagas/checkout/{name}/cancel", {}), refunded)
follow("skald bulk resolve")
need(until(lambda: len(calls()) == len(refunded) or not calls(), 30, 1), "the charges were not resolved")
for row in calls():
    operate(c, "resolve", f"checkout/{row['key']}", row["call"], "--applied")
follow("ready to complete")
until(lambda: not c.listing("running"), 30, 1)

completed = {name for name, end in zip(everyone, each(check_out, everyone)) if end == "completed"}
faults = [f"{sorted(completed ^ (set(everyone) - refunded))} ended wrongly"] * (completed != set(everyone) - refunded)
faults += ["a card was not charged once"] * (sorted(ref for ref, _ in charges()) != sorted(everyone))
faults += ["a refund was made again"] * (len(provider.ledger) != made + len(new))
faults += ["the wallet is wrong"] * (c.state("wallet/w")["spent"] != len(completed))
faults += ["the stock is wrong"] * (c.state("stock/s")["reserved"] != len(completed))
verdict(not faults, f"{len(completed)} of {len(everyone)} held checkouts completed; faults: {faults}")
