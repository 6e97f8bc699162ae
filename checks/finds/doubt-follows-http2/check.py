"""An HTTP/2 provider refuses streams, resets them, sends GOAWAY in one or two stages, and closes, at random and within the protocol.
Once it has applied an order without answering, it answers each repeat with a plain refusal, as an expired token would.
No applied order may be undone without a refund, and an invalid order that was answered at once must not stay in doubt."""
import contextlib
import http.client
import http.server
import json
import random
import socket
import threading
import time
from harness import BASE, Cluster, javac, need, until, verdict

DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
OK, BAD_REQUEST = b"\x88", b"\x8c"  # In HPACK's static table.
applied, exposed, streams = set(), set(), []  # `exposed` has the orders with a request that got no answer.


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


def numbers(*values):
    return b"".join(value.to_bytes(4, "big") for value in values)


def process(ref):
    fresh = ref.startswith("valid") and ref not in applied
    if fresh:
        applied.add(ref)
    return fresh


def speak_http2(connection, reader):
    connection.sendall(frame(SETTINGS, 0, 0) + frame(WINDOW_UPDATE, 0, 0, numbers(1 << 30)))
    last_id = None
    while len(head := reader.read(9)) == 9:
        kind, flags, stream = head[3], head[4], int.from_bytes(head[5:], "big")
        payload = reader.read(int.from_bytes(head[:3], "big"))
        if kind in (SETTINGS, PING) and not flags & 1:
            connection.sendall(frame(kind, 1, 0, payload if kind == PING else b""))
        if kind != DATA or not payload:
            continue
        ref, luck = json.loads(payload)["ref"], random.random()
        if luck < 0.3 or last_id is not None:
            exposed.add(ref)
        if last_id is not None:
            continue
        streams.append(stream)
        time.sleep(0.004)
        if luck < 0.15:
            if luck < 0.05:
                process(ref)  # As behind HAProxy.
            connection.sendall(frame(RST_STREAM, 0, stream, numbers(7)))
        elif luck < 0.22:
            last_id = max(0, stream - 2)
            warning = frame(GOAWAY, 0, 0, numbers(2**31 - 1, 0)) if luck < 0.18 else b""
            connection.sendall(warning + frame(GOAWAY, 0, 0, numbers(last_id, random.choice([0, 11]))))
        elif luck < 0.3:
            process(ref)
            if luck < 0.26:
                connection.sendall(frame(RST_STREAM, 0, stream, numbers(random.choice([0, 2, 8]))))
            else:
                connection.sendall(frame(GOAWAY, 0, 0, numbers(stream, 0)))
                connection.shutdown(socket.SHUT_WR)
                last_id = stream
        else:
            connection.sendall(frame(HEADERS, 5, stream, OK if process(ref) else BAD_REQUEST))


def converse(connection):
    with connection, connection.makefile("rb") as reader, contextlib.suppress(OSError):
        if reader.readline().startswith(b"PRI") and reader.read(8):
            return speak_http2(connection, reader)
        length = int(http.client.parse_headers(reader).get("Content-Length", 0))
        if length:
            status = b"200" if process(json.loads(reader.read(length))["ref"]) else b"400"
            connection.sendall(
                b"HTTP/1.1 %s X\r\nUpgrade: h2c\r\nConnection: close\r\nContent-Length: 0\r\n\r\n" % status
            )


def accept(server):
    while True:
        threading.Thread(target=converse, args=server.accept()[:1], daemon=True).start()


threading.Thread(target=accept, args=[socket.create_server(("127.0.0.1", BASE))], daemon=True).start()
c = Cluster("Shop", javac("Shop.java"), nodes=1, options=["--app", f"pay=http://127.0.0.1:{BASE}/"])
refs = [f"{'valid' if n % 2 else 'invalid'}-{n}" for n in range(1200)]
for ref in refs:
    need(c.saga("order/" + ref, {}).get("status"), "an order did not start")
    time.sleep(0.005)
until(lambda: {saga["id"] for saga in c.listing("running")} <= exposed, 60, 1)
need(len(streams) > 600, "the client did not use HTTP/2")
status = {ref: c.saga("order/" + ref) for ref in refs}
lost = [ref for ref in applied if status[ref]["status"] == "compensated"]
stuck = [(ref, status[ref]) for ref in refs if status[ref]["status"] == "running" and ref not in exposed]
verdict(
    not lost and not stuck,
    f"{len(streams)} streams, {len(exposed)} in doubt; undone though charged: {lost[:3]}; {len(stuck)} needlessly stuck: {stuck[:2]}",
)
