"""As client-key-swallows-event, but the client makes its call on 0.4.0, before the upgrade. It fails if the signed event then gets 200 and pays nothing.
CONTROL=1: the key begins otherwise."""
import tempfile
import time
import hooks
from harness import CHECKOUT, CONTROL, HERE, JDK, TMP, Cluster, out, until, verdict
from operating import QUICK_JVM, kill_all, release, run


def compiled(checkout):
    classes, sources = tempfile.mkdtemp(dir=TMP), [f"{HERE}/../{name}.java" for name in ("Hooks", "Till")]
    out(JDK + "/bin/javac", "-proc:none", "-cp", out(checkout + "/bin/build") + "/*", "-d", classes, *sources)
    return classes


old = release("0.4.0")
c = Cluster("Hooks", compiled(old), jvm=QUICK_JVM, checkout=old)
time.sleep(3)
key = ("mine" if CONTROL else "webhook") + ":stripe:quote:evt_top-up"
headers = {"Authorization": "Bearer " + c.file["token"], "Idempotency-Key": key}
print(c.ask("POST", "/v1/objects/wallet/top-up/quote", {"prices": {}, "note": ""}, headers))
kill_all(c)
run(c, "upgrade", "--classpath", compiled(CHECKOUT))
c.start_all()
until(lambda: c.ask("GET", "/v1/admin/builds")[1]["format"] > 4, 30)
status = hooks.pay(c, "top-up", time.time())
balance = c.state("wallet/top-up")["balance"]
verdict((status, balance) == (200, 100), f"the signed payment of 100 got {status}, and the wallet has {balance}")
