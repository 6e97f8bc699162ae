"""Each line of cases.txt has a field's type in the Java client, its wider type on the node, and a value that the narrower one can't hold.
It fails if the client returns a state for any of them, rather than throw."""
import tempfile
from harness import BASE, HERE, JDK, LIB, TMP, Cluster, javac, need, out, verdict

CASES = {row[0]: row[1:] for row in (line.strip().split(" | ") for line in open(HERE + "/cases.txt"))}
IMPORTS = "dev.skald.api dev.skald.client java.math java.net java.time java.util"
ZEROS = {"long": "0", "int": "0", "byte": "(byte) 0", "double": "0", "float": "0", "char": "'a'", "boolean": "false"}
NODE = "dev.skald.node.Skald.run(args, config -> app());"
CLIENT = """try (SkaldClient skald = SkaldClient.connect(app(), List.of(URI.create(args[0])), args[1])) {
  for (int i = 2; i < args.length; i++) {
    try { System.out.println(args[i] + " returns " + skald.state(Class.forName("Boxes$Box_" + args[i]), "a")); }
    catch (IllegalStateException refused) { System.out.println(args[i] + " throws"); }
  }
}"""


def compile_with(fields, main):
    path = tempfile.mkdtemp(dir=TMP) + "/Boxes.java"
    with open(path, "w") as f:
        f.writelines(f"import {package}.*;\n" for package in IMPORTS.split())
        f.write("public class Boxes { public enum Size { S, M }\n")
        f.writelines(f"public record Box_{name}({kind} value) {{}}\n" for name, kind, _ in fields)
        f.write('static App app() { return App.named("boxes")')
        f.writelines(f'.object("{name}", new Box_{name}({value}))\n' for name, _, value in fields)
        f.write(f"; }}\npublic static void main(String[] args) throws Exception {{ {main} }} }}\n")
    return javac(path)


c = Cluster("Boxes", compile_with([(name, *row[1:]) for name, row in CASES.items()], NODE), nodes=1)
client = compile_with([(name, row[0], ZEROS.get(row[0], "null")) for name, row in CASES.items()], CLIENT)
url, token = f"http://127.0.0.1:{BASE + 10}", c.file["adminToken"]
lines = out(JDK + "/bin/java", "-cp", f"{client}:{LIB}/*", "Boxes", url, token, *CASES).split("\n")
need(len(lines) == len(CASES), "the client did not try every case")
wrong = []
for line in lines:
    name, outcome = line.split()[:2]
    if outcome == "returns":
        wrong.append(name)
        print(f"{line} as {CASES[name][0]}, for {c.state(name + '/a')}")
verdict(not wrong, f"of {len(CASES)} values, the client misread {wrong}")
