"""The Java client passes a "clear" that will get 403, and then an "add" to that cart, which waits for room in the client's queue. The node is
paused until 0.3 s after that, so the add was passed long before the clear's future failed, and must get 429. Fails if it is applied.
It is a race, which most tries lose. CONTROL=1 has room in the queue."""
import signal
import subprocess
import time
from harness import BASE, CONTROL, JDK, LIB, PROCS, Cluster, javac, need, verdict
from operating import QUICK_JVM, run

classes = javac("../Carts.java", "Sender.java")
c = Cluster("Carts", classes, nodes=1, jvm=QUICK_JVM)
token = max(run(c, "token", "add", "adder", "call:cart/add").split(), key=len)
time.sleep(3)  # Until the token is known.
room = 1_000_000 if CONTROL else 10_000
command = [JDK + "/bin/java", "-cp", f"{classes}:{LIB}/*", "Sender", f"http://127.0.0.1:{BASE + 10}", token, str(room)]
sender = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
PROCS.append(sender)
answers = []
for cart in range(20):
    c.procs[0].send_signal(signal.SIGSTOP)
    print(f"c{cart}", file=sender.stdin, flush=True)
    sender.stdout.readline()
    time.sleep(0.3)
    c.procs[0].send_signal(signal.SIGCONT)
    answers.append(sender.stdout.readline().split())
need(all(answer[:1] == ["403"] for answer in answers), f"the calls got {answers}")
passed = sum(bool(c.state(f"cart/c{cart}")["items"]) for cart in range(20))
verdict(not passed, f"of 20 clears that got 403, {passed} were overtaken")
