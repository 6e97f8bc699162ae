"""The Java client sends three entries with free-form details: an array and a record in a Map<String, Object>, and a
record in a JsonNode. Their JSON masks, rounds and omits nothing, and the client of 0.4.0 sends them. Fails unless all
arrive. CONTROL=1 sends a list, a map and a string."""

from harness import BASE, CONTROL, JDK, LIB, Cluster, javac, out, verdict
from operating import QUICK_JVM

classes = javac("Audit.java")
c = Cluster("Audit", classes, nodes=1, jvm=QUICK_JVM)
url = f"http://127.0.0.1:{BASE + 10}"
print(out(JDK + "/bin/java", "-cp", f"{classes}:{LIB}/*", "Audit$Writer", url, c.file["token"], str(CONTROL)))
entries = c.state("log/main")["entries"]
verdict(entries == 3, f"the client sent {entries} of 3 entries")
