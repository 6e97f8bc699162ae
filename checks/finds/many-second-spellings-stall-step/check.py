"""A worker's result lists 300 vouchers, in 35 KB. Each has its record's three fields, and its row's columns too. The manual
says that a result may have further fields, so the saga must complete. With CONTROL=1 the columns have unrelated names."""
from harness import BASE, CONTROL, Cluster, javac, need, serve, verdict

COLUMNS = ["barcode_text", "cash_value", "days_open"] if CONTROL else ["voucher_code", "face_value", "days_left"]


def work(path, key, body):
    names = COLUMNS + ["voucherCode", "faceValue", "daysLeft"]
    vouchers = [dict(zip(names, [f"V-{n}", 500, 30] * 2)) for n in range(body["input"]["count"])]
    return 200, {"vouchers": vouchers}, {"skald-outcome": "applied"}


serve(work)
cluster = Cluster("Batches", javac("Batches.java"), nodes=1, options=["--app", f"vouchers=http://127.0.0.1:{BASE}/"])
need(cluster.saga("batch/small", {"count": 2}, wait=30)["status"] == "completed", "a small batch failed")
batch = cluster.saga("batch/large", {"count": 300}, wait=12)
reasons = [row["reason"] for row in cluster.listing("stalled")]
verdict(batch["status"] == "completed", f"the saga is {batch['status']}, and the list has {reasons[:1]}")
