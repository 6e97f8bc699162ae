"""A state has maps whose keys are records. One has a second constructor that takes a string. The other is one string, with @JsonCreator.
Fails if the Java client reads other keys than are stored. It may throw. CONTROL=1 leaves the constructor and the annotation out."""

from harness import BASE, CONTROL, JDK, LIB, Cluster, build, out, verdict

classes = build("Halls.java", 3 if CONTROL else 2)
cluster = Cluster("Halls", classes, nodes=1)
reader = ["-cp", f"{classes}:{LIB}/*", "Halls$Reader", f"http://127.0.0.1:{BASE + 10}", cluster.file["token"]]
said = out(JDK + "/bin/java", *reader).splitlines()
verdict(not said[0].startswith("read wrongly"), "; ".join(said))
