"""A token may add to a cart, but not yet clear it. One callAll has "clear", an "add" that was applied before under its key, and a new "add".
The 403 must hold back the new one. Fails if that runs, so that the same list, sent again with the right token, clears it away.
CONTROL=1 has not applied the first "add" before."""
import json
import carts
from harness import BASE, CONTROL, verdict
from operating import run

cluster = carts.start()
token = max(run(cluster, "token", "add", "adder", "call:cart/add").split(), key=len)
options = {"nodes": [f"http://127.0.0.1:{BASE + 10}"], "token": token}
client = carts.program(
    cluster,
    f"const adder = new Client({json.dumps(options)}), duplicate = {json.dumps(not CONTROL)};"
    """
const add = (item) => prepare(cart.add, "c", { item }, { idempotencyKey: item });
while ((await adder.callAll([prepare(cart.add, "other", { item: "pin" })]))[0].reason) {} // Until the token is known.
if (duplicate) await adder.callAll([add("lamp")]);
const calls = [prepare(cart.clear, "c", {}), add("lamp"), add("rope")];
const statuses = async (by) => (await by.callAll(calls)).map((each) => each.reason?.status ?? 200);
console.log(JSON.stringify([await statuses(adder), await statuses(skald), await skald.call(cart.items, "c", {})]));
await adder.close();""",
)
first, second, items = json.loads(client.communicate(timeout=60)[0])
verdict("rope" in items, f"the list got {first}, then {second}, and the cart has {items}")
