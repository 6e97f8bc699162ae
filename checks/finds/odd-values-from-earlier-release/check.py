"""An earlier release (RELEASE, a commit; OLD may name its built checkout) stores the samples of odd-values-come-back in states, collections,
running sagas and keyed calls. After the upgrade, each value that it gave back whole must still be whole and writable, each saga must end with
it, and each repeat must get its first answer. Then `skald upgrade` must accept the very same build."""
import atexit
import json
import os
from harness import Cluster, skald, verdict
from restoring import earlier_release, operate
from zoo import CASES, WHOLE, compile_zoo, finish_sagas, show

NEW_IN_0_4 = "bare pairkeys nopairkeys paykeys listkeys".split()
names = os.environ.get("ONLY", "").split() or [name for name in CASES if name not in NEW_IN_0_4]
old = earlier_release(os.environ.get("RELEASE", "2f0a96ce"))
c = Cluster("Zoo", compile_zoo(names, old), nodes=1, checkout=old)
stored = [name for name in names if all(c.call(f"{name}/{key}/fill", {})[0] == 200 for key in ("a", "ended"))]
finish_sagas(c, stored, "ended")
stored = [name for name in stored if show(c, name, "ended") == WHOLE]
print("the earlier release does not keep", [name for name in names if name not in stored])


def seen(name):
    return c.state(f"{name}/ended"), c.saga(f"carry-{name}/ended").get("result")


def put(name, space=""):
    return c.call(f"{name}/keyed/put", f'{{{space}"value":{bodies[name]}}}'.encode(), key="first", seconds=5)


bodies = {}
for name in stored:
    text = c.ask("GET", f"/v1/objects/{name}/a", raw=True)[1]
    bodies[name] = text[text.index('"held":') + 7 : text.rindex(',"touches"')]
before = {name: (seen(name), put(name)) for name in stored}
c.kill(0)
classes = compile_zoo(names)
operate(c, "upgrade", "--classpath", classes)
c.file = json.load(open(c.dir + "/cluster.json"))
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
operate(c, "up")
c.wait_healthy()
wrong = []


def expect(name, what, got, want):
    if got != want:
        wrong.append(f"{name} ({what})")
        print(f"{name}, {what}:\n  want {str(want)[:300]}\n  got  {str(got)[:300]}")


finish_sagas(c, stored)
for name in stored:
    expect(name, "as stored", show(c, name), WHOLE)
    expect(name, "over HTTP", seen(name), before[name][0])
    if before[name][1][0] == 200:
        expect(name, "repeat", [put(name), put(name, " ")], [before[name][1]] * 2)
    expect(name, "write", c.call(f"{name}/ended/touch", {}, seconds=5), (200, {}))
    expect(name, "rewritten", show(c, name, "ended"), WHOLE)
    expect(name, "stored anew", c.call(f"{name}/new/fill", {}), (200, {}))
finish_sagas(c, stored, "new")
for name in stored:
    state = before[name][0][0]
    expect(name, "a new state", c.state(f"{name}/new"), state)
    expect(name, "a new saga", c.saga(f"carry-{name}/new").get("result"), state["held"])
expect("all", "stalled", [row for row in c.listing("stalled") if row["type"].removeprefix("carry-") in stored], [])
rc, said = skald("upgrade", "--dir", c.dir, "--classpath", classes)
print(said)
expect("all", "the same build again", rc, 0)
verdict(not wrong, f"of {len(stored)} values, these differ after the upgrade: {wrong}")
