"""The Java client passes writes 1 to 5 under the caller's own keys. Write 1 gets a 500, once. As each future fails, the
caller repeats that call, so the repeats are passed in order. Fails if a later write is applied ahead of write 1.
CONTROL=1 waits for all five futures before it repeats any."""

from harness import BASE, CONTROL, JDK, LIB, Cluster, javac, out, verdict

classes = javac("Tapes.java")
cluster = Cluster("Tapes", classes, nodes=1)
writer = [JDK + "/bin/java", "-cp", f"{classes}:{LIB}/*", "Tapes$Writer", f"http://127.0.0.1:{BASE + 10}"]
tapes = []
for tape in "abc":
    print(out(*writer, cluster.file["token"], tape, "after-all" if CONTROL else "at-once"))
    tapes.append(cluster.state("tape/" + tape)["numbers"])
verdict(all(tape == [1, 2, 3, 4, 5][: len(tape)] for tape in tapes), f"the tapes have {tapes}")
