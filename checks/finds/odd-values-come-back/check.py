"""Stores each sample of cases.txt in a state, a collection, a saga's input, a step's result and a saga's result, and reads it over HTTP and
with the Java client. It fails if a value that was accepted comes back changed, or its saga's callback never hears of it. A refusal is right."""
import json
from harness import BASE, JDK, LIB, CHECKOUT, Cluster, out, verdict
from zoo import CASES, WHOLE, compile_zoo, finish_sagas, show

UNTYPED_NUMBERS = ["rawclasses"]  # JSON does not say which class they had.
classes = compile_zoo(CASES, CHECKOUT, "Reader.java")
c = Cluster("Zoo", classes, nodes=1)
stored, wrong = [], []
for name in CASES:
    status, answer = c.call(f"{name}/a/fill", {})
    if status == 200:
        stored.append(name)
    else:
        print(name, "is refused:", answer)
finish_sagas(c, stored)
for name in stored:
    if show(c, name) != WHOLE:
        wrong.append(name)
        print(name, show(c, name), c.saga(f"carry-{name}/a"))
    status, text = c.ask("GET", f"/v1/objects/{name}/a", raw=True)
    held = text[text.index('"held":') + 7 : text.rindex(',"touches"')] if status == 200 else "null"
    echo, again = (c.call(f"{name}/http/put", f'{{"value":{gap}{held}}}'.encode(), key="k") for gap in ("", " "))
    if again != echo:
        wrong.append(f"{name} (repeat)")
        print(name, "got", echo, "and its repeat", again)
    if echo[0] != 200:
        print(name, "can't be sent back:", echo[1]["detail"])
    elif show(c, name, "http")[0] != "same" and name not in UNTYPED_NUMBERS:
        wrong.append(f"{name} (sent back)")
    result = c.saga(f"carry-{name}/a").get("result")
    if result != json.loads(held):
        wrong.append(f"{name} (saga's result)")
        print(name, "is", held[:200], "in a state, but as a saga's result", str(result)[:200])
for row in c.listing("stalled"):
    print("stalled:", row["type"], row["reason"])
url = f"http://127.0.0.1:{BASE + 10}"
for line in out(JDK + "/bin/java", "-cp", f"{classes}:{LIB}/*", "Reader", url, c.file["adminToken"], *stored).split(
    "\n"
):
    name, what, outcome = line.split(" ", 2)
    if outcome != "same":
        print("Java client:", line[:300])
        if not outcome.startswith("throws") and name not in UNTYPED_NUMBERS:
            wrong.append(f"{name} ({what})")
verdict(not wrong, f"of {len(stored)} values, these did not come back: {wrong}")
