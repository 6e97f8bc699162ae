"""A worker's result has every field of its Java record, and also its database row's column, as
`{...row, voucherCode: row.voucher_code}` gives. The manual says that a
result may have further fields, so the saga must complete. With CONTROL=1 the further field has an unrelated name."""
from harness import BASE, CONTROL, Cluster, javac, need, serve, verdict


def work(path, key, body):
    further = {} if body["input"]["buyer"] == "sound" else {"row_code" if CONTROL else "voucher_code": "V-1"}
    return 200, further | {"voucherCode": "V-1"}, {"skald-outcome": "applied"}


serve(work)
cluster = Cluster("Gifts", javac("Gifts.java"), nodes=1, options=["--app", f"vouchers=http://127.0.0.1:{BASE}/"])
need(cluster.saga("gift/sound", {"buyer": "sound"}, wait=30)["status"] == "completed", "a sound saga failed")
gift = cluster.saga("gift/both", {"buyer": "ada"}, wait=12)
reasons = [row["reason"] for row in cluster.listing("stalled")]
verdict(gift.get("result") == {"voucherCode": "V-1"}, f"the saga is {gift['status']}, and the list has {reasons}")
