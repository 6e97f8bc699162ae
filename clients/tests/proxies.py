"""A proxy in front of a real node, with the faults and limits of real ones."""

import posixpath
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import quote, unquote

import urllib3
from cluster import PATIENCE, free_ports


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def relay(self):
        proxy = self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if len(body) > proxy.max_bytes or self.path == "/v1/stream":
            self.send(413, b"")
            return
        path, mark, query = self.path.partition("?")
        path = quote(posixpath.normpath(unquote(path))) if proxy.decodes_paths else path
        headers = {name.lower(): value for name, value in self.headers.items()}
        if path == "/v1/batch" and proxy.tokens:
            headers["authorization"] = "Bearer " + proxy.tokens.pop(0)
        url = proxy.node + path + mark + query
        answer = urllib3.request(self.command, url, body=body or None, headers=headers, retries=False, timeout=PATIENCE)
        if proxy.loses_first_answers and path == "/v1/batch" and body not in proxy.seen:
            proxy.seen.add(body)
            self.send(504, b"")
        else:
            self.send(answer.status, answer.data, answer.headers.get("Skald-Type-Hash", ""))

    do_GET = do_POST = do_PUT = relay

    def send(self, status, body, type_hash=""):
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.send_header("Skald-Type-Hash", type_hash)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


class Proxy(ThreadingHTTPServer):
    """`tokens` take the place of those of the next batches."""

    def __init__(self, node):
        super().__init__(("127.0.0.1", free_ports(1)), Handler)
        self.node, self.url = node, f"http://127.0.0.1:{self.server_port}"
        self.max_bytes, self.decodes_paths, self.loses_first_answers = 1 << 20, False, False
        self.seen, self.tokens = set(), []
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()

    def close(self):
        self.shutdown()
        self.server_close()
