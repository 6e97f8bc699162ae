"""A saga type is placed by prefix. One saga has completed, and another waits for a refund that keeps failing. The next
build retires the type. It fails if the upgrade goes ahead, and the operator can't then read the second saga, resolve its
refund, or purge the first. With CONTROL=1 the type was placed by whole key."""
import atexit
from harness import BASE, CONTROL, Cluster, build, need, serve, skald, until, verdict

serve(lambda path, key, body: (500 if path == "/refund" else 200, {}))
c = Cluster(
    "Shop",
    build("Shop.java", 3 if CONTROL else 1),
    nodes=1,
    start=False,
    options=["--provider", f"http://127.0.0.1:{BASE}"],
)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0 and c.wait_healthy(), "skald up")
for saga in ("checkout/ann:1", "checkout/ann:2"):
    c.saga(saga, {})
    need(until(lambda: c.saga(saga).get("step") == "review", 10), "the card was not charged")
c.ask("POST", "/v1/sagas/checkout/ann:1/signals/review")
c.ask("POST", "/v1/sagas/checkout/ann:2/cancel")
need(until(lambda: c.listing("stalled"), 20), "the refund is not listed")
code, said = skald("upgrade", "--dir", c.dir, "--classpath", build("Shop.java", 2), "--timeout", 45)
if code:
    need("not deployed" in said, said[-300:])
    verdict(True, "the upgrade was refused")
call = c.listing("stalled")[0]["call"]
commands = [("resolve", "checkout/ann:2", call, "--applied"), ("purge", "checkout/ann:1")]
status = c.saga("checkout/ann:2")["status"]
answers = [skald(*command, "--dir", c.dir) for command in commands]
failed = [said for code, said in answers if code]
verdict(status == "compensating" and not failed, f"the listed saga's status is {status}, and these failed: {failed}")
