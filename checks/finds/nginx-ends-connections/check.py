"""A provider is behind a real nginx with HTTP/2, 15 ms away, and gives one order in five a plain refusal. nginx ends
each connection after 1,000 requests, or LIMIT. No order may be charged twice, or be left in doubt."""
import asyncio
import collections
import os
import subprocess
import threading
import time
from harness import BASE, JDK, PROCS, TMP, Cluster, Offer, javac, need, out, serve, until, verdict

arrived = collections.Counter()


def provider(path, key, body):
    arrived[body["ref"]] += 1
    return (400 if int(body["ref"]) % 5 == 0 else 200), {}


async def pass_on(reader, writer):
    loop = asyncio.get_running_loop()
    try:
        while data := await reader.read(1 << 16):
            loop.call_later(0.0075, writer.write, data)
    except OSError:
        pass
    loop.call_later(0.02, writer.close)


async def delay():
    async def connected(reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", BASE + 1)
        await asyncio.gather(pass_on(reader, far_writer), pass_on(far_reader, writer))

    await (await asyncio.start_server(connected, "127.0.0.1", BASE + 2)).serve_forever()


serve(provider)
threading.Thread(target=asyncio.run, args=[delay()], daemon=True).start()
names = ["-subj", "/CN=provider", "-addext", "subjectAltName=IP:127.0.0.1"]
crt, store = TMP + "/provider.crt", TMP + "/trusted.p12"
out("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *names, "-out", crt, "-keyout", crt + ".key")
out(JDK + "/bin/keytool", "-importcert", "-noprompt", "-file", crt, "-keystore", store, "-storepass", "secret")
folders = "".join(f"{kind}_temp_path {TMP}/{kind};" for kind in "client_body proxy fastcgi uwsgi scgi".split())
with open(TMP + "/nginx.conf", "w") as file:
    file.write(
        f"""daemon off; master_process off; pid {TMP}/nginx.pid; events {{}}
http {{
  {folders}
  log_format connections $connection; access_log {TMP}/connections connections;
  server {{
    listen 127.0.0.1:{BASE + 1} ssl http2; ssl_certificate {crt}; ssl_certificate_key {crt}.key;
    keepalive_requests {os.environ.get("LIMIT", 1000)};
    location / {{ proxy_pass http://127.0.0.1:{BASE}; }}
  }}
}}
"""
    )
PROCS.append(subprocess.Popen(["nginx", "-e", TMP + "/nginx.log", "-c", TMP + "/nginx.conf"]))
jvm = ["-Djavax.net.ssl.trustStore=" + store, "-Djavax.net.ssl.trustStorePassword=secret"]
c = Cluster("Shop", javac("Shop.java"), nodes=1, jvm=jvm, options=["--app", f"pay=https://127.0.0.1:{BASE + 2}/"])
need(c.saga("order/-1", {}, wait=20)["status"] == "completed", "a sound order failed")

load = Offer(300, lambda number: c.saga(f"order/{number}", {}), threads=32)
time.sleep(25)
load.stop()
until(lambda: not c.listing("running"), 20, 1)
need(len(arrived) > 4000, "too few orders began")
waiting, repeated = len(c.listing("running")), sum(times > 1 for times in arrived.values())
connections = len(set(open(TMP + "/connections")))
verdict(
    not waiting and not repeated,
    f"of {len(arrived)} orders on {connections} connections, {waiting} wait and {repeated} arrived twice",
)
