"""Deposits in several legal forms of HTTP/1.1 are pipelined, and arrive in pieces that end at any byte. Then curl and Node's
fetch send some. Fails unless each gets 200 and is applied once and in order, and each read between them sees just those before it.
It needs `curl` and `node` on the PATH."""
import http.client
import itertools
import json
import random
import socket
import time

from harness import BASE, Cluster, javac, out, verdict
from operating import QUICK_JVM, errors

c = Cluster("Till", javac("../Till.java"), nodes=1, jvm=QUICK_JVM)
PORT, TOKEN = BASE + 10, "Bearer " + c.file["adminToken"]
FORMS = ("plain", "lower case", "padded", "chunked", "trailer", "continue", "large", "blank line")
FETCH = """
const [url, Authorization] = process.argv.slice(1);
for (let n = 0; n < 20; n++) {
  const text = '{"amount":1}';
  const body = n % 2 ? new Blob([text]).stream() : text;
  const answer = await fetch(url, {method: "POST", headers: {Authorization}, body, duplex: "half"});
  await answer.text();
}"""
names, wrong = itertools.count(), []


def deposit(wallet, amount, form):
    body = json.dumps({"amount": amount}) + (" " * 70_000 if form == "large" else "")
    headers = {"Host": "localhost", "Authorization": TOKEN, "Idempotency-Key": next(names)}
    if form in ("chunked", "trailer"):
        headers["Transfer-Encoding"] = "chunked"
        chunks = "".join(f"{len(part):x}\r\n{part}\r\n" for part in (body[:3], body[3:]))
        body = chunks + ("0\r\nX-Sum: 1\r\n\r\n" if form == "trailer" else "0\r\n\r\n")
    else:
        headers["Content-Length"] = len(body)
    if form == "continue":
        headers["Expect"] = "100-continue"
    line = "{}:\t {} \r\n" if form == "padded" else "{}: {}\r\n"
    lines = "".join(
        line.format(name.lower() if form == "lower case" else name, value) for name, value in headers.items()
    )
    return ("\r\n" if form == "blank line" else "") + f"POST {wallet}/deposit HTTP/1.1\r\n{lines}\r\n{body}"


def answer_from(stream):
    while True:
        status = int(stream.readline().split()[1])
        body = stream.read(int(http.client.parse_headers(stream).get("Content-Length", 0)))
        if status != 100:
            return status, body


def pipeline(forms, places):
    """`places` gives the ends of the pieces, from the length of the whole."""
    wallet = f"/v1/objects/wallet/w{next(names)}"
    read = f"GET {wallet} HTTP/1.1\r\nHost: localhost\r\nAuthorization: {TOKEN}\r\n\r\n"
    whole = "".join(deposit(wallet, amount, form) + read for amount, form in enumerate(forms, 1)).encode()
    ends = sorted(places(len(whole)))
    with socket.create_connection(("127.0.0.1", PORT), timeout=20) as link, link.makefile("rb") as stream:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            for start, end in itertools.pairwise([0, *ends, len(whole)]):
                link.sendall(whole[start:end])
                time.sleep(0.003)
            digest = 0
            for amount in range(1, len(forms) + 1):
                digest = (digest * 31 + amount) % 1000003
                written, seen = answer_from(stream), answer_from(stream)
                if (written[0], seen[0]) != (200, 200) or json.loads(seen[1])["state"]["hash"] != digest:
                    raise ValueError(f"deposit {amount} got {written}, and its read {seen}")
        except (OSError, IndexError, ValueError) as error:
            verdict(False, f"{forms}, cut at {ends[:12]}: {error!r}")


for place in range(1, 450):
    pipeline(["plain", "chunked", "plain"], lambda length: [place])
for each in FORMS:
    pipeline(["plain", each, "plain"], lambda length: range(1, min(length, 700)))
for _ in range(300):
    pipeline(random.choices(FORMS, k=6), lambda length: random.sample(range(1, length), random.randrange(12)))

url = f"http://127.0.0.1:{PORT}/v1/objects/wallet/live/deposit"
ways = (
    ["--http1.0"],
    ["--http1.1"],
    ["--http2"],
    ["--http2-prior-knowledge"],
    ["-H", "Transfer-Encoding: chunked"],
    ["-H", "Expect: 100-continue"],
)
for way in ways:
    out("curl", "-sS", "--noproxy", "*", "-m", "20", *way, "-H", "Authorization: " + TOKEN, "-d", '{"amount":1}', url)
out("node", "--input-type=module", "-e", FETCH, url, TOKEN)
if c.state("wallet/live")["count"] != len(ways) + 20:
    wrong.append(f"curl and Node left {c.state('wallet/live')}")
wrong += errors(c)
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
