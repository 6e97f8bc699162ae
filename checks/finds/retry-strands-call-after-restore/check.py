"""A cluster is restored, its calls are released and its recovery is ended. More than a key lifetime later, two new actions find their service down (connection
refused, so they are never sent). An operator runs `skald retry` on one. When the service is up, both must be sent.
CONTROL=1: the cluster was never restored."""
import json
import time
from harness import BASE, CONTROL, Cluster, TMP, javac, need, serve, skald, until, verdict

c = Cluster("Mailer", javac("Mailer.java"), nodes=1, options=["--app", f"mail=http://127.0.0.1:{BASE}/"])
rc, said = skald("backup", "--dir", c.dir, "--to", TMP + "/backups")
need(rc == 0, said)
backed_up = time.time()
if not CONTROL:
    c.kill(0)
    rc, said = skald("restore", "--from", TMP + "/backups", "--dir", TMP + "/restored", "--port", BASE)
    need(rc == 0, said)
    c.dir = TMP + "/restored"
    c.file = json.load(open(c.dir + "/cluster.json"))
    c.start_all()
rc, said = skald("release-calls", "--same-course", "--dir", c.dir)
need(rc == 0, said)
rc, said = skald("end-recovery", "--dir", c.dir)
need(rc == 0, said)
time.sleep(max(2, backed_up + 21 - time.time()))

for user in "retried", "untouched":
    need(c.call(f"user/{user}/join", {})[0] == 200, "the call failed")
need(until(lambda: len(c.listing("stalled")) == 2, 10), "the two calls were not listed")
for _ in range(2):  # Twice, in case an attempt is under way at the first.
    rc, said = skald("retry", "user/retried", "--dir", c.dir)
    print("retry:", rc, said)
sent = []
serve(lambda path, key, body: (sent.append(body["to"]), (200, {}))[1])
until(lambda: len(set(sent)) == 2, 25)
need("untouched" in sent, "the call that nobody retried was not sent")
verdict(
    "retried" in sent,
    f"the service got {sorted(set(sent))}; still stalled: {[(row['key'], row['reason']) for row in c.listing('stalled') if row['key'] not in sent]}",
)
