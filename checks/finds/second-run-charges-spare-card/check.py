"""An action races its charge against a timer that ends at a given time, 3 s away, and turns to a spare card if the timer wins.
The bank charges at once, and then takes 4 s over the receipt. Fails if a sale charges both cards.
With CONTROL=1 the timer ends a minute away."""

import time
from harness import BASE, CONTROL, Cluster, javac, need, serve, verdict

asked = []


def bank(path, key, body):
    asked.append((path, body and body["sale"]))
    if path == "/receipt":
        time.sleep(4)
    return 200, {"id": path}


def sell(sale, seconds):
    ends = int((time.time() + seconds) * 1000)
    return c.saga(f"sale/{sale}", {"sale": sale, "quoteEndsAt": ends}, wait=20).get("result")


handler = serve(bank).RequestHandlerClass
handler.do_GET = handler.do_POST
options = ["--app", f"bank=http://127.0.0.1:{BASE}/"]
c = Cluster("Shop", javac("Shop.java"), nodes=1, options=options, env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"})
need(sell("warm", 600) == "/receipt", "a sale with time to spare has no receipt")
sales = ["a", "b", "c"]
results = [sell(sale, 60 if CONTROL else 3) for sale in sales]
twice = [sale for sale in sales if ("/charge", sale) in asked and ("/spare", sale) in asked]
verdict(not twice, f"{len(twice)} of {len(sales)} sales charged both cards; their results are {results}")
