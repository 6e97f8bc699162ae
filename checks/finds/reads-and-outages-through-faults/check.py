"""Sales make reads that are quick, late, failing or refused, and a charge through HttpURLConnection, which the program has
used before its node starts. The provider now and then applies a charge, hangs up and refuses connections. Meanwhile shards
split, nodes die, a build is deployed and stalled reads are resolved, and then a backup is restored.
It fails if a sale's end disagrees with its card or its stock, if a default is misreported, or if any read is left over."""

import http.client
import itertools
import json
import os
import random
import signal
import socket
import threading
import time
from harness import BASE, Cluster, Offer, build, serve, until, verdict
from operating import QUICK_JVM, describe, errors, run
from restoring import back_up, lose_and_restore, operate, record, stalled_calls
from works import split_any

MOODS = {"quick": (0, 200), "near": (0.69, 200), "late": (2.5, 200), "hung": (30, 200), "down": (0, 503)}
MOODS |= {"stolen": (0, 402), "late-stolen": (0.69, 402)}
applied, sales, flaky, numbers = {}, {}, threading.Event(), itertools.count()


def score(path, key, body):
    seconds, status = MOODS[body["mood"]]
    time.sleep(seconds)
    return status, 7


def provide():
    while True:
        with socket.create_server(("127.0.0.1", BASE + 1), backlog=1000) as server:
            while True:
                connection = server.accept()[0]
                with connection, connection.makefile("rb") as reader:
                    line = reader.readline().split()
                    if not line:
                        continue
                    headers = http.client.parse_headers(reader)
                    if body := reader.read(int(headers.get("Content-Length", 0))):
                        applied[headers["Idempotency-Key"]] = line[1].decode(), json.loads(body)["ref"]
                        if flaky.is_set() and random.random() < 0.02:
                            server.close()
                            break
                    connection.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
        time.sleep(4.5)


def sell(_):
    sale = f"s{next(numbers)}"
    sales[sale] = {"first": random.choice(list(MOODS)), "second": random.choice(["quick"] * 12 + list(MOODS))}
    return c.saga("sale/" + sale, sales[sale])


def steady(after):
    if not c.wait_healthy(120):
        verdict(False, f"not steady after {after}: {describe(c)}")
    for row in stalled_calls(c):
        if "fraud" in json.dumps(row):
            resolved[row["key"]] = record(c, row, {"applied": True, "result": 7})
    time.sleep(2)


def audit(when, restored=False):
    until(lambda: not c.listing("running") and not stalled_calls(c), 90, 1)
    ends = {sale: c.saga("sale/" + sale) for sale in sales}
    wrong, effects, listed = [], list(applied.values()), {row["key"] for row in c.listing("stalled")}
    for sale, end in ends.items():
        net = effects.count(("/charge", sale)) - effects.count(("/refund", sale))
        completed = end["status"] == "completed"
        excused = restored and (sale in listed or end["status"] == 404)
        results = (-1, 7) if sales[sale]["first"] in ("quick", "near") or sale in resolved or restored else (-1,)
        if end["status"] not in ("completed", "compensated", 404) or end.get("reason") == "WRONG":
            wrong.append((sale, end))
        elif (net != completed and not excused) or (completed and end["result"] not in results):
            wrong.append((sale, sales[sale], net, end))
    done = sum(end["status"] == "completed" for end in ends.values())
    held, left = c.state("stock/seat")["held"], stalled_calls(c)
    print(f"{when}: {done} of {len(sales)} completed, {len(applied)} effects, resolved {resolved}", flush=True)
    if wrong or held != done or left or errors(c):
        verdict(False, f"{when}: {len(wrong)} wrong {wrong[:3]}, {held} held for {done}, {left[:2]} {errors(c)[:2]}")


serve(score)
threading.Thread(target=provide, daemon=True).start()
builds, resolved = [build("Shop.java", number) for number in (1, 2)], {}
os.environ |= {"FRAUD_API": f"http://127.0.0.1:{BASE}", "PAY_API": f"http://127.0.0.1:{BASE + 1}"}
c = Cluster("Shop", builds[0], jvm=QUICK_JVM)
flaky.set()
load = Offer(20, sell)
for node in range(3):
    split_any(c)
    time.sleep(3)
    c.kill(node)
    c.start(node)
    steady("a kill")
run(c, "upgrade", "--classpath", builds[1])
for node in range(3):
    c.kill(node, signal.SIGTERM)
    c.start(node)
    steady("a deploy")
flaky.clear()
backup = back_up(c)
load.stop()
audit("before the restore")
lose_and_restore(c, backup)
operate(c, "release-calls", "--same-course", "--despite-changes")
for sale in c.listing("running"):  # Each has five minutes more.
    if {"hung", "down", "late"} & set(sales[sale["id"]].values()):
        c.ask("POST", f"/v1/sagas/sale/{sale['id']}/cancel")
    c.ask("POST", f"/v1/sagas/sale/{sale['id']}/signals/rest", True)
audit("after the restore", restored=True)
verdict(True, f"{len(sales)} sales agree with their cards and their stock")
