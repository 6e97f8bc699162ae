"""A provider posts two payments of 12.50. The webhook passes the first's Map<String, Object> on as it is, and the
handler takes its fraction for a BigDecimal, as a client's would be. It puts a record in the second's map.
Release 0.4.0 credits both. Fails unless both are credited. CONTROL=1 gives the maps a BigDecimal and a string."""

import time

from harness import CONTROL, Cluster, javac, verdict
from operating import QUICK_JVM

c = Cluster("Payments", javac("Payments.java"), nodes=1, jvm=QUICK_JVM)
event = {"created": int(time.time()), "payer": {"name": "Ada"}, "data": {"amount": 12.5}}
kinds = ["a", "b"] if CONTROL else ["whole", "record"]
answers = [c.ask("POST", "/v1/webhooks/bank", event | {"type": kind}) for kind in kinds]
print(*answers, sep="\n")
cents = c.state("wallet/ada")["cents"]
verdict(cents == 2500, f"two payments of 1250 got {[status for status, _ in answers]}, and credited {cents}")
