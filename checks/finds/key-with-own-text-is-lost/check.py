"""A map's keys are records whose own toString() shows one of two fields. It fails if a read gets 200 without both entries,
or if a key that is spelt as the manual says is refused. CONTROL=1 leaves toString() out."""
import json
from harness import CONTROL, Cluster, build, verdict

c = Cluster("Tills", build("Tills.java", 2 if CONTROL else 1), nodes=1)
c.call("till/t/fill", {})
status, text = c.ask("GET", "/v1/objects/till/t", raw=True)
whole = status != 200 or sum(json.loads(text)["state"]["sums"].values()) == 12
sent = c.call("till/t/replace", {"sums": {json.dumps({"owner": "bob", "currency": "EUR"}): 1}})
verdict(whole and sent[0] == 200, f"the read gave {text}, and the write {sent}")
