"""The Java client passes a "clear" that gets 403, and then "add"s to that cart until the clear's future has failed. Each add that had been
passed before then must get 429. Fails if one is applied. It is a race. CONTROL=1 passes only one add, right behind the clear."""
from harness import BASE, CONTROL, JDK, LIB, Cluster, javac, need, out, verdict
from operating import QUICK_JVM, run

classes = javac("../Carts.java", "Sender.java")
c = Cluster("Carts", classes, nodes=1, jvm=QUICK_JVM)
token = max(run(c, "token", "add", "adder", "call:cart/add").split(), key=len)
pause = 50_000_000 if CONTROL else 30_000
said = out(JDK + "/bin/java", "-cp", f"{classes}:{LIB}/*", "Sender", f"http://127.0.0.1:{BASE + 10}", token, str(pause))
forbidden, passed = map(int, said.split())
need(forbidden > 50, f"only {forbidden} clears got 403")
verdict(not passed, f"of {forbidden} clears that got 403, {passed} were overtaken")
