"""Each line of cases.txt has a state's field, a value for it, and its type and initial value in the next build. `skald upgrade` may refuse
a change. It fails if a stored object can't be read or written after a change that the command accepted. ONLY may list the cases to try."""
import atexit
import os
import re
import tempfile
from harness import HERE, TMP, Cluster, javac, need, skald, verdict

CASES = {row[0]: row[1:] for row in (line.strip().split(" | ") for line in open(HERE + "/cases.txt"))}
CASES = {name: CASES[name] for name in os.environ.get("ONLY", " ".join(CASES)).split()}
IMPORTS = "dev.skald.api java.math java.time java.util org.jspecify.annotations tools.jackson.databind changes.Kinds"
BOX = """public record Box_NAME(TYPE value, long touches) {
  @Exposed public record Touch() implements Event<Box_NAME> {
    public Box_NAME apply(Box_NAME box, Turn<Box_NAME> turn) { return new Box_NAME(box.value, box.touches + 1); }
  }
  static App add(App app) { return app.object("NAME", new Box_NAME(INITIAL, 0)); }
}
"""


def compile_with(changed):
    path = tempfile.mkdtemp(dir=TMP) + "/Boxes.java"
    with open(path, "w") as f:
        f.writelines(f"import {package}.*;\n" for package in IMPORTS.split())
        f.write("public class Boxes {\n")
        for name, row in CASES.items():
            kind, initial = row[2:] if name in changed else row[:2]
            f.write(BOX.replace("NAME", name).replace("TYPE", kind).replace("INITIAL", initial))
        f.write('static App app() { App app = App.named("boxes");\n')
        f.writelines(f"app = Box_{name}.add(app);\n" for name in CASES)
        f.write("return app; }\n")
        f.write("public static void main(String[] args) { dev.skald.node.Skald.run(args, config -> app()); } }\n")
    return javac(path, "Kinds.java")


c = Cluster("Boxes", compile_with([]), nodes=1, start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
rc, said = skald("up", "--dir", c.dir)
need(rc == 0 and c.wait_healthy(), "skald up: " + said[-300:])
for name in CASES:
    need(c.call(f"{name}/a/touch", {})[0] == 200, "storing " + name)
before = {name: c.state(name + "/a") for name in CASES}
accepted = set(CASES)
while True:
    rc, said = skald("upgrade", "--dir", c.dir, "--classpath", compile_with(accepted))
    if rc == 0:
        break
    refused = accepted & set(re.findall(r"(?:the state of |Box_)(\w+)", said))
    need(refused, "skald upgrade: " + said[-500:])
    print("refused:", sorted(refused))
    accepted -= refused
wrong = []
for name in sorted(accepted):
    written, state = c.call(f"{name}/a/touch", {}, seconds=3), c.state(name + "/a")
    print(name, before[name]["value"], "->", state["value"] if isinstance(state, dict) else state)
    if written[0] != 200 or not isinstance(state, dict):
        wrong.append(name)
verdict(not wrong, f"of {len(accepted)} accepted changes, these left a stored object unusable: {wrong}")
