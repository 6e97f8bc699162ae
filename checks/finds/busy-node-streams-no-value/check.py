"""Clients that wait for sagas hold 280 of a node's 300 connections, or as many as it lets them. A browser then opens a stream of
events, five times. Each must give the saga's present value, or say that there is a problem. CONTROL=1: 200 clients wait."""

import http.client
import time
from pathlib import Path

from harness import BASE, CONTROL, Cluster, javac, need, verdict
from operating import QUICK_JVM

c = Cluster("Shop", javac("Shop.java"), 1, jvm=QUICK_JVM, start=False, env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"})
settings = Path(c.dir, "n1", "node.toml")
settings.write_text(settings.read_text().replace("[http]", "[http]\nmaxConnections = 300"))
c.start_all()
need(c.saga("buy/watched", "tea")["status"] == "running", "the saga did not start")


def send(method, path, body, headers):
    link = http.client.HTTPConnection("127.0.0.1", BASE + 10, timeout=5)
    link.request(method, path, body, {"Authorization": "Bearer " + c.file["adminToken"], **headers})
    return link


def stream():
    answer = send("GET", "/v1/sagas/buy/watched/watch", None, {"Accept": "text/event-stream"}).getresponse()
    text = b""
    while b"data:" not in text and (line := answer.readline()):
        text += line
    answer.close()
    time.sleep(1)
    return answer.status, text


waiting = [send("PUT", f"/v1/sagas/buy/{i}", '"tea"', {"Prefer": "wait=60"}) for i in range(200 if CONTROL else 280)]
time.sleep(3)
empty = [text for status, text in (stream() for _ in range(5)) if status == 200 and b"data:" not in text]
verdict(not empty, f"{len(empty)} of 5 streams got 200 and ended with no event: {empty[:1]}")
