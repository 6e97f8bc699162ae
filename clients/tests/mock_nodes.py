"""Nodes that answer from a script. Each attempt takes the script's next reply, and the last reply is repeated."""

import json
import threading
import time
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cluster import free_ports

TITLES = {
    403: "Not allowed",
    404: "Not found",
    409: "Conflict",
    410: "Gone",
    412: "Out of order",
    422: "Refused",
    429: "Too busy; nothing was done",
    500: "Failed; nothing was done",
    503: "Outcome unknown; repeat the request",
}


@dataclass
class Reply:
    """A body of bytes is a proxy's, so it answers a whole batch. Any other answers one call."""

    status: int
    body: object
    headers: dict = field(default_factory=dict)


HANG_UP = Reply(0, b"")
SILENCE = Reply(0, b"")
POWER_CUT = Reply(0, b"")  # The node never answers anything again.
CUT_SHORT = Reply(200, b"1", {"Content-Length": "100", "Connection": "close"})
STALL_IN_BODY = Reply(200, b"1", {"Content-Length": "100"})


def problem(status, **headers):
    return Reply(status, {"title": TITLES[status], "status": status, "detail": "scripted"}, headers)


def proxy(status):
    return Reply(status, b"<html>From a proxy</html>")


@dataclass
class Attempt:
    port: int
    method: str
    path: str
    key: str | None
    body: object
    trace: tuple
    at: float = field(default_factory=time.monotonic)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def answer(self):
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "null")
        if self.path == "/health":
            self.send(problem(503) if self.server.sick else Reply(200, {"healthy": True} | self.server.role))
        elif self.path in ("/v1/routes", "/v1/stream"):
            self.send(proxy(404))
        elif self.path == "/v1/batch":
            self.send(self.batch(body))
        else:
            self.send(self.take(self.headers["Idempotency-Key"], body, self.headers))

    do_GET = do_POST = do_PUT = answer

    def take(self, key, body, carrier):
        trace = carrier.get("traceparent"), carrier.get("tracestate")
        return self.server.script.take(Attempt(self.server.server_port, self.command, self.path, key, body, trace))

    def batch(self, calls):
        entries, headers = [], {}
        for call in calls:
            reply = self.take(call.get("idempotencyKey"), call["body"], call)
            if isinstance(reply.body, bytes):
                return reply
            headers |= reply.headers
            type_hash = reply.headers.get("Skald-Type-Hash", "")
            entries.append({"status": reply.status, "body": reply.body, "typeHash": type_hash})
        return Reply(200, entries, headers)

    def send(self, reply):
        self.server.dark |= reply is POWER_CUT
        if self.server.dark or not reply.status:
            self.close_connection = reply is HANG_UP
            return
        body = reply.body if isinstance(reply.body, bytes) else json.dumps(reply.body).encode()
        self.send_response(reply.status)
        for name, value in ({"Content-Length": len(body)} | reply.headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 1024


class MockNodes:
    def __init__(self):
        self.attempts, self.servers, self.replies = [], [], []
        self.lock = threading.Lock()

    def add(self, tls=None, sick=False, behind_routers=False):
        """Starts a node, and gives its URL."""
        server = Server(("127.0.0.1", free_ports(1)), Handler)
        server.script, server.sick, server.dark = self, sick, False
        server.role = {"behindRouters": True} if behind_routers else {}
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        self.servers.append(server)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        return f"{'https' if tls else 'http'}://127.0.0.1:{server.server_port}"

    def will(self, *replies):
        self.replies = list(replies)

    def take(self, attempt):
        with self.lock:
            self.attempts.append(attempt)
            return self.replies.pop(0) if len(self.replies) > 1 else self.replies[0]

    def close(self):
        for server in self.servers:
            server.shutdown()
            server.server_close()
