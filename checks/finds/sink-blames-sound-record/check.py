"""The sink reaches Skald through a proxy that takes bodies of up to 1 MiB, as nginx does by default. A backlog has sound records: small ones,
and some of 400 and 700 KB, each of which the proxy would take. Fails unless all are applied. CONTROL=1 gives the proxy no limit.
"""

import http.server
import json
import threading

from connect import BYTES, Connect
from harness import BASE, CONTROL, Cluster, javac, need, until, verdict


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if len(body) > 1 << 20 and not CONTROL:
            status, text = 413, "Request Entity Too Large"
        else:
            status, text = cluster.ask(self.command, self.path, body or None, raw=True)
        self.send_response(status)
        self.send_header("Content-Length", str(len(text.encode())))
        self.end_headers()
        self.wfile.write(text.encode())

    do_POST = do_PUT = do_GET

    def log_message(self, *unused):
        pass


cluster = Cluster("Till", javac("../Till.java"), nodes=1)
proxy = http.server.ThreadingHTTPServer(("127.0.0.1", BASE), Proxy)
proxy.handle_error = lambda *unused: None
threading.Thread(target=proxy.serve_forever, daemon=True).start()
kafka = Connect(cluster)
sizes = ([10] * 20 + [400_000, 700_000]) * 5
kafka.write("quotes", [("ann", json.dumps({"prices": {}, "note": "x" * size})) for size in sizes])
settings = {
    "connector.class": "dev.skald.kafka.SkaldSinkConnector",
    "topics": "quotes",
    "skald.urls": f"http://127.0.0.1:{BASE}",
    "skald.handler": "quote",
    "consumer.override.isolation.level": "read_committed",
    "key.converter": BYTES,
    "value.converter": BYTES,
}
kafka.configure("quotes", settings)


def applied():
    return cluster.state("wallet/ann")["count"]


need(until(lambda: kafka.failure("quotes") or applied() == len(sizes), 60), "the sink neither ended nor failed")
verdict(
    applied() == len(sizes),
    f"{applied()} of {len(sizes)} records were applied; the next has a note of {sizes[applied():][:1]} bytes, "
    f"and the task says {kafka.failure('quotes')[-1:]}",
)
