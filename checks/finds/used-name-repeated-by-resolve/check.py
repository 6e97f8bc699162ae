"""A handler with no callback makes a payout, and later makes it again under the same name, which is refused and listed. An operator finds
nothing at the provider under the listed key, and asks for a repeat. That must be refused, or be harmless: a name is used once."""
import time
from harness import BASE, Cluster, javac, need, skald, until, verdict
from restoring import Provider, resolve, stalled_calls

provider = Provider()
c = Cluster("Payouts", javac("Payouts.java"), nodes=1, options=["--app", f"pay=http://127.0.0.1:{BASE}/"])
for _ in range(2):
    need(c.call("seller/ada/payOut", {"ref": "order-17"})[0] == 200, "the request failed")
    need(until(lambda: provider.keys("order-17"), 10), "the payout was not made")
listed = until(lambda: stalled_calls(c), 10)
need(listed, "the second use was not listed")
print(f"listed as {listed[0]['call']}: {listed[0]['reason']}")
print(skald("retry", "seller/ada", "--dir", c.dir)[1])
print(resolve(c, listed[0], "--not-applied", "--repeat")[1])
time.sleep(3)
verdict(len(provider.keys("order-17")) == 1, f"paid out under {provider.keys('order-17')}")
