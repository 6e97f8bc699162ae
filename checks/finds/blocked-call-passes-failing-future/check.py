"""The Java client hears 403 for a "clear", whose future fails 0.3 s later, behind another call's slow continuation. An "add" to
that cart is passed meanwhile, and waits for room in the client's queue. It must get 429. Fails if it is applied. CONTROL=1 has
room in the queue."""
import signal
import subprocess
import threading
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
carts = []
for line in map(str.strip, sender.stdout):
    if line.startswith("pause"):
        c.procs[0].send_signal(signal.SIGSTOP)
    else:
        time.sleep(0 if line == "resume" else 0.7)  # Until a brief pause is over.
        c.procs[0].send_signal(signal.SIGCONT)
    if line == "pause briefly":
        threading.Timer(0.6, c.procs[0].send_signal, [signal.SIGCONT]).start()
    elif line.split()[1:3] == ["true", "403"]:
        carts.append(line.split()[0])
    print(file=sender.stdin, flush=True)
need(carts, "no add was passed before its clear's future failed")
passed = sum(bool(c.state(f"cart/{cart}")["items"]) for cart in carts)
verdict(not passed, f"of {len(carts)} clears that got 403, {passed} were overtaken")
