"""After a rollback, the older build moves items that have an added field through a collection, an event and a step's undo, and deletes an
object. It fails unless each item still has its field on the way forward again, and the deleted object has lost its own."""
from harness import Cluster, build, need, until, verdict

one, two = build("Shop.java", 1), build("Shop.java", 2)
c = Cluster("Shop", two, nodes=1)
NOTE = 'a "}, \\ \u00e9 \U0001f600 \u001f'


def cart(count=None, note=NOTE):
    return {"items": [{"sku": "a", "count": count, "note": NOTE}] if count else [], "note": note}


def call(path, body=None):
    answer = c.call("cart/" + path, body or {})
    need(answer[0] == 200, f"{path}: {answer}")


for key in ("saved", "giver", "held", "erased"):
    call(key + "/replace", {"with": cart(1)})
c.saga("hold/one", {"cart": "held"})
need(until(lambda: c.state("cart/held") == cart(), 10), "the step was not applied")
c.stop_all()
c.start_all(one)
shown = c.state("cart/saved")
call("saved/save")
call("saved/load")
call("giver/give", {"to": "taker"})
call("erased/erase")
call("erased/replace", {"with": {"items": []}})
c.ask("POST", "/v1/sagas/hold/one/cancel")
need(until(lambda: c.saga("hold/one")["status"] == "compensated" and c.state("cart/taker")["items"], 20), "no progress")
c.stop_all()
c.start_all(two)
want = {"saved": cart(2), "giver": cart(), "taker": cart(1, "none"), "held": cart(1), "erased": cart(None, "none")}
wrong = {key: c.state("cart/" + key) for key in want if c.state("cart/" + key) != want[key]}
if shown != {"items": [{"sku": "a", "count": 1}]}:
    wrong["as the older build shows it"] = shown
verdict(not wrong, f"these are wrong: {wrong}")
