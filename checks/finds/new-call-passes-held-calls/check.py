"""The Java client passes writes 1 to 5 under the caller's own keys. Write 1 gets a 500, once. As its future fails, the caller
repeats it and passes write 6. Later it repeats all in order. Fails if write 6 was passed before the future of write 5 had
failed, and is applied ahead of it. CONTROL=1 leaves the 500 out."""

from harness import BASE, CONTROL, JDK, LIB, Cluster, javac, out, verdict

classes = javac("Tapes.java")
cluster = Cluster("Tapes", classes, nodes=1)
writer = [JDK + "/bin/java", "-cp", f"{classes}:{LIB}/*", "Tapes$Writer", f"http://127.0.0.1:{BASE + 10}"]
tapes = []
for number in range(8):
    tape = ("sound" if CONTROL else "faulty") + str(number)
    if out(*writer, cluster.file["token"], tape) == "early":
        tapes.append(cluster.state("tape/" + tape)["numbers"])
verdict(all(tape == sorted(tape) for tape in tapes), f"where 6 was passed while 5 was pending, the tapes have {tapes}")
