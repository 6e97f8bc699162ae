"""The Java client sends events, and starts, signals, cancels and awaits sagas, while shards split and nodes are killed
and paused. It fails if an ended saga's effects are not all visible at once, if an event is lost, repeated or out of
order, or if the client throws."""
import os
import random
import subprocess
import time
from harness import JDK, LIB, PROCS, TMP, javac, until, verdict
from works import Works, cluster, pause, restart, split_any

c = cluster()
Works(c)
classes = javac("../Works.java", "Shopper.java")
client = subprocess.Popen(
    [JDK + "/bin/java", "-cp", f"{classes}:{LIB}/*", "Shopper", *(node["http"] for node in c.file["nodes"])],
    env=os.environ | {"TOKEN": c.file["token"]},
    stdout=open(TMP + "/client.log", "w"),
    stderr=subprocess.STDOUT,
)
PROCS.append(client)
end = time.time() + 40
while time.time() < end:
    time.sleep(3)
    split_any(c)
    time.sleep(random.random())
    node = random.randrange(3)
    random.choice([lambda: pause(c, node, 2.5), lambda: restart(c, node, down=1)])()
    c.wait_healthy(20)
client.wait(90)
said = open(TMP + "/client.log").read().splitlines()
wrong = [line for line in said if "WRONG" in line or "Exception" in line]
sent = sum(c.state(f"box/own{i}")["sent"] for i in range(40))
if not until(lambda: c.state("box/hot") == {"sent": 0, "received": sent, "disordered": 0}, 20):
    wrong.append(f"{sent} events were sent to a box that has {c.state('box/hot')}")
verdict(not wrong, f"{said[-1]}, {sent} events: {len(wrong)} faults {wrong[:5]}")
