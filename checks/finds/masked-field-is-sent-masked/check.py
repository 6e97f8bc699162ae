"""A record of bank details is in a state and in a message. A serializer masks one of its fields in answers, and WRITE_ONLY hides another.
The message is sent over HTTP, by the Java client, and by a webhook's Delivery.call. Fails if one is acknowledged, but stores other details.
The application may be refused. CONTROL=1 leaves both annotations out."""

import time

from harness import BASE, CONTROL, JDK, LIB, Cluster, build, need, out, verdict
from hooks import pay

IBAN, MANDATE = "DE89370400440532013000", "m-17"
classes = build("Payees.java", 2 if CONTROL else 1)
try:
    cluster = Cluster("Payees", classes, nodes=1)
except RuntimeError as refusal:
    need(("iban" in str(refusal) or "mandate" in str(refusal)) and not CONTROL, str(refusal))
    verdict(True, "the application was refused, and a field named")
sender = ["-cp", f"{classes}:{LIB}/*", "Payees$Sender", f"http://127.0.0.1:{BASE + 10}", cluster.file["token"]]
acknowledged = {
    "http": cluster.call("payee/http/save", {"bank": {"iban": IBAN, "mandate": MANDATE}})[0] == 200,
    "java": out(JDK + "/bin/java", *sender) == "true",
    "webhook": pay(cluster, "webhook", time.time()) == 200,
}
need(all(acknowledged.values()) or not CONTROL, f"plain details were refused: {acknowledged}")
stored = {way: cluster.call(f"payee/{way}/reveal", {})[1] for way, ok in acknowledged.items() if ok}
verdict(set(stored.values()) <= {f"{IBAN}/{MANDATE}"}, f"the acknowledged calls stored {stored}")
