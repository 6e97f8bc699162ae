"""A bank has 20 s of calls waiting. Sagas with a deadline of an hour are started, with a time limit of a second on a
step that does not call the bank. It fails if a tenth are refused. CONTROL=1 leaves the limit out."""
import collections
import time
from harness import BASE, CONTROL, Cluster, javac, serve, verdict

serve(lambda *_: (200, {}))
c = Cluster("Payouts", javac("Payouts.java", "../Trees.java"), options=["--provider", f"http://127.0.0.1:{BASE}"])
for i in range(400):
    c.saga(f"plain/backlog{i}", {})
time.sleep(3)
answers = [c.once(0, "PUT", f"/v1/sagas/{'plain' if CONTROL else 'limited'}/p{i}", {}) for i in range(50)]
statuses = collections.Counter(status for status, _ in answers)
verdict(statuses[429] < 5, f"the starts got {dict(statuses)}, such as {answers[-1]}")
