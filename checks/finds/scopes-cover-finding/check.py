"""Tokens with one scope each ask for indexes, feeds and collections, and set routes. It fails if one gets more or less
than the manual gives its scope."""
import time
from harness import CHECKOUT, Cluster, out, verdict
from restoring import compiled_for

ALLOWED = {
    "GET indexes/order/customer?value=a&state=true": ["list:order"],
    "GET indexes/sale/status?value=running": ["list:sale"],
    "GET changes/sale": ["list:sale"],
    "GET changes/order": ["list:order journal:order"],
    "GET objects/order/a/journal": ["journal:order"],
    "GET objects/order?collections=true": ["list:order"],
    "GET objects/order/a/collections": ["list:order", "read:order"],
    "PUT admin/builds/routes/sale": [],
    "POST admin/builds/routes/sale/clear": [],
}
SCOPES = ["list:order", "list:sale", "read:order", "read:sale", "start:sale", "call:order/*", "inspect"]
SCOPES += ["journal:order", "list:order journal:order"]
c = Cluster("Orders", compiled_for(CHECKOUT, "../indexes-and-feeds-through-faults/Orders.java", 2))
tokens = [out(CHECKOUT + "/bin/skald", "token", "add", f"t{i}", *each.split(), "--dir", c.dir) for i, each in enumerate(SCOPES)]
time.sleep(3)
wrong = []
for scope, token in zip(SCOPES, tokens):
    for request, scopes in ALLOWED.items():
        method, path = request.split()
        body = {"plan": 1} if method == "PUT" else None
        status, _ = c.ask(method, "/v1/" + path, body, {"Authorization": "Bearer " + token})
        if status != (200 if any(set(each.split()) <= set(scope.split()) for each in scopes) else 403):
            wrong.append(f"{scope}: {request} got {status}")
verdict(not wrong, f"{len(wrong)} faults {wrong[:6]}")
