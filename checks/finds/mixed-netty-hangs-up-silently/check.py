"""Puts the Netty jars that Maven chooses for an application with grpc-netty 1.85.1 before Skald's own. It fails if the node
runs, answers no HTTP request, and does not log both the versions and the error. With CONTROL=1 they are left out."""

import os
import re
import subprocess

from harness import CONTROL, JDK, TMP, Cluster, javac, until, verdict

with open(TMP + "/Shop.java", "w") as source:
    source.write("""public class Shop {
          public record Count(long n) {}
          public static void main(String[] args) {
            dev.skald.node.Skald.run(args, config -> dev.skald.api.App.named("shop").object("count", new Count(0)));
          }
        }""")
path = [javac(source.name)]
for name in [] if CONTROL else ["netty-common", "netty-buffer", "netty-codec-base"]:
    subprocess.run(
        ["mvn", "-q", "dependency:copy", f"-Dartifact=io.netty:{name}:4.2.17.Final", f"-DoutputDirectory={TMP}/jars"],
        cwd=TMP,
        env={**os.environ, "JAVA_HOME": JDK},
        check=True,
        capture_output=True,
    )
    path.append(f"{TMP}/jars/{name}-4.2.17.Final.jar")
c = Cluster("Shop", ":".join(path), nodes=1, start=False)
c.start(0)
served = until(lambda: c.healthy(0) or not c.alive(), 30, 0.5)
told = "several versions" in c.log(0) and re.search(r"NoSuchMethodError|NoClassDefFoundError", c.log(0))
verdict(
    bool(served or told),
    f"/health gives {c.once(0, 'GET', '/health')}, and the log ends: {c.log(0).strip().splitlines()[-1]}",
)
