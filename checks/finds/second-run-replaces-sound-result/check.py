"""An action charges with a cached token, and then learns that the payment is made. Either it waits for the notice that the bank
sends after each request, with or without a timer of 3 s, or it looks the payment up, which the bank allows once a second.
The bank answers at once, and nothing fails. Fails unless each sale ends as "paid" within 30 s.
With CONTROL=1 the action has no cached token, and so goes on from the charge's own stage."""

import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from harness import BASE, CONTROL, Cluster, javac, serve, verdict

charges, looked_up = [], {}


def bank(path, key, body):
    if path == "/charge":
        charges.append(body["sale"])
        threading.Timer(0.2, urllib.request.urlopen, [f"http://127.0.0.1:{BASE + 1}/{body['sale']}"]).start()
        return 200, {"state": "accepted"}
    if time.time() - looked_up.get(path, 0) < 1:
        return 429, {}, {"Retry-After": "1"}
    looked_up[path] = time.time()
    return 200, {"state": "paid"}


def sell(style):
    sale = c.saga(f"sale/{style}", {"sale": style, "style": style, "cached": not CONTROL}, wait=30)
    return sale.get("result") or sale.get("status")


handler = serve(bank).RequestHandlerClass
handler.do_GET = handler.do_POST
c = Cluster(
    "Shop",
    javac("Shop.java"),
    nodes=1,
    options=["--app", f"bank=http://127.0.0.1:{BASE}/"],
    jvm=[f"-Dnotices={BASE + 1}"],
    env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"},
)
styles = ["notice", "timed-notice", "look-up"]
with ThreadPoolExecutor(len(styles)) as pool:
    results = dict(zip(styles, pool.map(sell, styles)))
sent = {style: charges.count(style) for style in styles}
verdict(
    set(results.values()) == {"paid"},
    f"each sale was paid; they ended as {results}, and sent their charges {sent} times",
)
