"""A worker's result has a sealed interface's record, with `type` last. A record inside it has a field in its own spelling
and in another. A result may have further fields, so the saga must complete. CONTROL=1 puts `type` first."""
from harness import BASE, CONTROL, Cluster, javac, need, serve, verdict


def work(path, key, body):
    kind, card = {"type": "Card"}, {"voucher": {"voucher_code": "V-1", "voucherCode": "V-1"}}
    gift = kind | card if CONTROL or body["input"]["buyer"] == "sound" else card | kind
    return 200, {"gift": gift}, {"skald-outcome": "applied"}


serve(work)
cluster = Cluster("Gifts", javac("Gifts.java"), nodes=1, options=["--app", f"vouchers=http://127.0.0.1:{BASE}/"])
need(cluster.saga("gift/sound", {"buyer": "sound"}, wait=30)["status"] == "completed", "a sound saga failed")
gift = cluster.saga("gift/late", {"buyer": "ada"}, wait=8)
reasons = [row["reason"] for row in cluster.listing("stalled")]
verdict(gift["status"] == "completed", f"the saga is {gift['status']}, and the list has {reasons[:1]}")
