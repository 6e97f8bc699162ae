"""Two orders are paid after a backup, by steps that decide something and hand over. One looks up the customer's credit, which its own
payment then uses up. The other draws a random key. The cluster is restored, and both are repeated during the recovery.
Neither may be paid twice; being listed is right. CONTROL=1: the credit is not used up, and the second order is left out."""
from harness import BASE, CONTROL, Cluster, javac, need, verdict
from restoring import Provider, back_up, lose_and_restore, operate, stalled_calls

provider = Provider()


def credit(path, key, body):
    if path == "/credit":
        return 200, {"id": "enough" if CONTROL or not provider.keys(body["ref"]) else "too little"}


provider.before = credit
c = Cluster("Billing", javac("Billing.java"), nodes=1, options=["--app", f"pay=http://127.0.0.1:{BASE}/"])
orders = {"looked-up": {"uuid": False}} | ({} if CONTROL else {"random-key": {"uuid": True}})
backup = back_up(c)
for ref, order in orders.items():
    need(c.saga("order/" + ref, order, wait=20).get("status") == "completed", "an order did not complete")

lose_and_restore(c, backup)
operate(c, "release-calls", "--same-course")
for ref, order in orders.items():
    print(ref, c.saga("order/" + ref, order, wait=5), provider.keys(ref))
twice = [ref for ref in orders if len(provider.keys(ref)) > 1]
verdict(not twice, f"paid twice: {twice}; listed: {[row['key'] for row in stalled_calls(c)]}")
