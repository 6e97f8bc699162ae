"""Actions go on from futures of their own, and the bank takes 2 s over each charge. Most of them compute for so long that they
are begun off the loop. Fails if one stalls, stores its timer's stand-in, charges the spare card or sends its charge again.
With CONTROL=1 the bank answers at once, and no action hands over."""

import time
from concurrent.futures import ThreadPoolExecutor
from harness import BASE, CONTROL, Cluster, javac, serve, verdict

asked = []


def bank(path, key, body):
    asked.append(path)
    if path == "/charge" and not CONTROL:
        time.sleep(2)
    return 200, {"id": path}


def sell(style, millis):
    return c.saga(f"sale/{style}-{millis}", {"style": style, "computeMillis": millis}, wait=20).get("result")


serve(bank)
options = ["--app", f"bank=http://127.0.0.1:{BASE}/"]
c = Cluster("Shop", javac("Shop.java"), nodes=1, options=options, env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"})
wanted = {"stand-in": "/charge", "spare": "/charge"} | ({} if CONTROL else {"chain": "/receipt"})
sales = [(style, millis) for millis in (0, 100, 101, 102) for style in wanted]
with ThreadPoolExecutor(len(wanted)) as pool:
    results = list(pool.map(lambda sale: sell(*sale), sales))
wrong = {sale: result for sale, result in zip(sales, results) if result != wanted[sale[0]]}
charges = asked.count("/charge")
verdict(
    not wrong and charges == len(sales) and "/spare" not in asked,
    f"{len(sales)} sales sent {charges} charges and {asked.count('/spare')} to the spare card; the wrong results are {wrong}",
)
