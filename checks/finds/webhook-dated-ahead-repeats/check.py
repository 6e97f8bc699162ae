"""A provider gives `created` in milliseconds and the application reads seconds, so its events are dated far ahead. One is
repeated until well after the retention. Fails if it is credited twice. CONTROL=1 dates it rightly."""
import time

from harness import CONTROL, until, verdict
from hooks import pay, start

cluster = start("--set", "retention=10s")
created, statuses = time.time() * (1 if CONTROL else 1000), set()


def credited_twice():
    statuses.add(pay(cluster, "top-up", created))
    return cluster.state("wallet/top-up")["balance"] > 100


twice = until(credited_twice, 75, 1)
verdict(not twice, f"one payment of 100 got {statuses}, and left {cluster.state('wallet/top-up')}")
