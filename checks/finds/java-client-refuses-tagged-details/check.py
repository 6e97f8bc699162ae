"""The Java client sends two entries whose Map<String, Object> holds a record of a tagged interface, alone and in a list.
The client of 0.4.0 sends them, with all their fields. Fails unless both arrive. CONTROL=1 gives the interface no tag."""

from harness import BASE, CONTROL, JDK, LIB, Cluster, build, out, verdict
from operating import QUICK_JVM

classes = build("Audit.java", 2 if CONTROL else 1)
c = Cluster("Audit", classes, nodes=1, jvm=QUICK_JVM)
url = f"http://127.0.0.1:{BASE + 10}"
print(out(JDK + "/bin/java", "-cp", f"{classes}:{LIB}/*", "Audit$Writer", url, c.file["token"]))
entries = c.state("log/main")["entries"]
verdict(entries == 2, f"the client sent {entries} of 2 entries")
