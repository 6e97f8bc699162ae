"""A checkout ends, and its retention passes. Every way in which the Java client can start, read, await or cancel it must say that it
already ran: never that it had no effect, or that it does not exist."""
from harness import BASE, Cluster, JDK, LIB, javac, out, verdict

c = Cluster(nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}", "--retention", "2s"])
classpath = javac("Late.java") + ":" + LIB + "/*"
said = out(JDK + "/bin/java", "-cp", classpath, "Late", f"http://127.0.0.1:{BASE + 10}", c.file["adminToken"])
print(said)
wrong = [line for line in said.splitlines() if not line.endswith(": already ran")]
verdict(said and not wrong, f"wrong: {wrong}")
