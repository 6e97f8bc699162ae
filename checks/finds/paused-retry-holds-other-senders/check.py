"""A closed shop refuses ada's review and then bob's payment. It opens, an operator pauses the handler of reviews and retries
the shop's refused events, and bob pays five more times. Bob has never sent anything to the paused handler. It fails unless
his five new payments are applied within 20 s. With CONTROL=1 nothing is paused."""
import time
from harness import CONTROL, Cluster, javac, need, skald, until, verdict

c = Cluster("Till", javac("Till.java"), nodes=1)
for count, path in enumerate(["ada/write", "bob/pay"], 1):
    c.call("customer/" + path, {})
    need(until(lambda: len(c.listing("stalled")) == count, 10), "an event was not refused")
c.call("shop/main/open", {})
if not CONTROL:
    code, said = skald("pause", "shop", "review", "--dir", c.dir)
    need(code == 0, "the pause failed: " + said)
    time.sleep(2)
print("retry:", skald("retry", "shop/main", "--dir", c.dir))
for _ in range(5):
    need(c.call("customer/bob/pay", {})[0] == 200, "a payment was not sent")
ok = until(lambda: c.state("shop/main")["paid"] >= 5, 20)
paid, listed = c.state("shop/main")["paid"], [item["what"] for item in c.listing("stalled")]
if not ok:
    skald("resume", "shop", "review", "--dir", c.dir)
    until(lambda: c.state("shop/main")["paid"] == 6, 15)
    print("after a resume:", c.state("shop/main"))
verdict(ok, f"{paid} of bob's 6 payments were applied, and the stalled list has {listed}")
