"""A provider posts three payments of 100. The webhook's messages have a map's keySet() in a Collection, and an Instant
and an enum's constant in a Map<String, Object>. Release 0.4.0 delivers them all, as their JSON. Fails unless all are
credited: the program is unchanged, and no upgrade step names it. CONTROL=1 has lists and strings in their place."""

import time

from harness import CONTROL, Cluster, javac, verdict
from operating import QUICK_JVM

c = Cluster("Payments", javac("Payments.java"), nodes=1, jvm=QUICK_JVM)
event = {"created": int(time.time()), "amount": 100, "metadata": {"gift": "yes"}}
kinds = ["a", "b", "c"] if CONTROL else ["keys", "time", "enum"]
answers = [c.ask("POST", "/v1/webhooks/bank", event | {"type": kind}) for kind in kinds]
print(*answers, sep="\n")
balance = c.state("wallet/ada")["balance"]
verdict(balance == 300, f"three payments of 100 got {[status for status, _ in answers]}, and credited {balance}")
