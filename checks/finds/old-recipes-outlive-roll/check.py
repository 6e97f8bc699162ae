"""A cluster of 0.5.0 runs its manual's recipes, and loses the answers to some payments and refunds. It is then stopped, and goes to this build and
those of examples/providers. A call with one request must go on under its key. One with two must be listed with both, and send no other.
OLD may name a built checkout of 0.5.0."""

import collections
import http.server
import json
import os
import re
import tempfile
import threading

from harness import BASE, CHECKOUT, JDK, TMP, Cluster, need, out, until, verdict
from operating import QUICK_JVM, release, run
from providers import provider_recipe

SHOP = """import dev.skald.api.*; import java.net.URI; import java.time.*; import java.util.*; import java.util.concurrent.*;
public class Shop {
  %s
  static Saga<String, String> sale(String name, java.util.function.Function<String, Work<String>> payment) {
    return Saga.of(name, String.class, plan -> {
      var paid = plan.deadline(Duration.ofMinutes(20)).step("pay", (order, done) -> payment.apply(order));
      plan.require("kept", (order, done) -> !order.startsWith("UNDO"), "it was sent back");
      return paid;
    });
  }
  public static void main(String[] args) {
    URI stripeUri = URI.create("http://127.0.0.1:%d"), checkoutUri = stripeUri, paypalUri = stripeUri;
    String stripeKey = "a", adyenKey = "b", paypalClient = "c", paypalSecret = "d";
    dev.skald.node.Skald.run(args, config -> App.named("shop").service(%s)
        .saga(sale("stripe", order -> new Stripe.Charge(order, "cus", "pm", 100)))
        .saga(sale("adyen", order -> new Adyen.Pay(order, "ann", "card", 100)))
        .saga(sale("paypal", PayPal.Capture::new)));
  }
}"""
keys, mended = collections.defaultdict(set), threading.Event()


def answer(path, body):
    if path.endswith("/token"):
        return 200, {"access_token": "t"}
    if order := re.search(r"/orders/(\w+?(\d))/", path):
        captures = [{"id": f"{order[1]}C{unit}", "status": "COMPLETED"} for unit in range(int(order[2]))]
        return 201, {"purchase_units": [{"payments": {"captures": [capture]}} for capture in captures]}
    if path == "/v1/payment_intents" and b"UNDO" in body:
        return 200, {"id": "pi_undo", "status": "succeeded"}
    if not mended.is_set():
        return 503, {}
    status = "COMPLETED" if path.startswith("/v2/") else "succeeded"
    return 200, {"id": "made", "status": status, "resultCode": "Authorised", "pspReference": "made"}


class Providers(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if key := self.headers["Idempotency-Key"] or self.headers["PayPal-Request-Id"]:
            keys[self.path + (" undone" if b"UNDO" in body else "")].add(key)
        status, value = answer(self.path, body)
        self.send_response(status)
        self.send_header("Content-Length", len(json.dumps(value)))
        self.end_headers()
        self.wfile.write(json.dumps(value).encode())

    def log_message(self, *args):
        pass


def compiled(checkout):
    records, services = zip(*(provider_recipe(checkout, name) for name in ("Stripe", "Adyen", "PayPal")))
    folder = tempfile.mkdtemp(dir=TMP)
    with open(folder + "/Shop.java", "w") as source:
        source.write(SHOP % ("\n".join(records), BASE, ").service(".join(services)))
    out(
        JDK + "/bin/javac",
        "-proc:none",
        "-cp",
        out(checkout + "/bin/build") + "/*",
        "-d",
        folder + "/classes",
        source.name,
    )
    return folder + "/classes"


threading.Thread(
    target=http.server.ThreadingHTTPServer(("127.0.0.1", BASE), Providers).serve_forever, daemon=True
).start()
old = os.environ.get("OLD") or release("0.5.0")
c = Cluster("Shop", compiled(old), checkout=old, jvm=QUICK_JVM)
need(until(lambda: c.ask("GET", "/v1/admin/builds")[1]["format"] == 5, 30), "the old cluster is not at format 5")
ENDS = {
    "stripe/KEEP": "completed",
    "adyen/KEEP": "completed",
    "stripe/UNDO": "compensated",
    "paypal/UNDO1": "compensated",
}
for sale in [*ENDS, "paypal/UNDO2"]:
    c.saga(sale, sale.split("/")[1])
need(until(lambda: len(c.listing("stalled")) == 5, 30), f"the calls are not all in doubt: {c.listing('stalled')}")
before = {path: set(sent) for path, sent in keys.items()}

c.stop_all()
run(c, "upgrade", "--classpath", compiled(CHECKOUT))
c.start_all()
mended.set()


def unfinished():
    return {sale: status for sale, end in ENDS.items() if (status := c.saga(sale)["status"]) != end}


until(lambda: not unfinished(), 40, 1)
reasons = [row["reason"] for row in c.listing("stalled")]
both = [key for path, sent in before.items() if "/UNDO2C" in path for key in sent]
listed = len(both) == 2 and len(reasons) == 1 and all(re.search(key + "[,)]", reasons[0]) for key in both)
verdict(
    not unfinished() and listed and keys == before,
    f"unfinished: {unfinished()}; listed: {reasons}; keys kept: {keys == before}",
)
