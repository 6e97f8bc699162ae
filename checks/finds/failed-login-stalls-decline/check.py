"""Runs the PayPal recipe of examples/providers. The first request for a token gets 503, so no capture is sent.
The only capture so far is then declined. It fails if the sale waits for an operator. With CONTROL=1 the token comes at once."""
import http.server
import threading

from harness import BASE, CHECKOUT, CONTROL, TMP, Cluster, javac, until, verdict
from operating import QUICK_JVM
from providers import provider_recipe

asked = []


class PayPal(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        asked.append(self.path)
        if not self.path.endswith("/token"):
            status, answer = 422, b'{"details":[{"issue":"INSTRUMENT_DECLINED"}]}'
        else:
            status, answer = 200 if CONTROL or len(asked) > 1 else 503, b'{"access_token":"t"}'
        self.send_response(status)
        self.send_header("Content-Length", len(answer))
        self.end_headers()
        self.wfile.write(answer)

    def log_message(self, *args):
        pass


threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", BASE), PayPal).serve_forever, daemon=True).start()
recipe, service = provider_recipe(CHECKOUT, "PayPal")
with open(TMP + "/Shop.java", "w") as source:
    source.write(
        """import dev.skald.api.*; import java.net.URI; import java.time.*; import java.util.*; import java.util.concurrent.*;
        public class Shop {
          %s
          static final Saga<String, String> SALE =
              Saga.of("sale", String.class, plan -> plan.step("pay", (order, done) -> new PayPal.Capture(order)));
          public static void main(String[] args) {
            URI paypalUri = URI.create("http://127.0.0.1:%d");
            String paypalClient = "a", paypalSecret = "b";
            dev.skald.node.Skald.run(args, config -> App.named("shop").service(%s).saga(SALE));
          }
        }"""
        % (recipe, BASE, service)
    )
c = Cluster("Shop", javac(source.name), nodes=1, jvm=QUICK_JVM)
c.saga("sale/A", "A")
until(lambda: c.saga("sale/A")["status"] == "compensated", 40, 1)
status = c.saga("sale/A")["status"]
verdict(status == "compensated", f"the declined sale is {status} {[row['reason'] for row in c.listing('stalled')]}")
