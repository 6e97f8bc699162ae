"""A state has a map whose keys are records. They are written by toString(), and read by the field's @JsonDeserialize(keyUsing).
Fails unless the Java client reads the state as it is stored, and can send it, as in 0.4.0. CONTROL=1 leaves the annotation out."""

from harness import BASE, CONTROL, JDK, LIB, Cluster, build, out, verdict

classes = build("Halls.java", 3 if CONTROL else 1)
cluster = Cluster("Halls", classes, nodes=1)
reader = ["-cp", f"{classes}:{LIB}/*", "Halls$Reader", f"http://127.0.0.1:{BASE + 10}", cluster.file["token"]]
said = out(JDK + "/bin/java", *reader).splitlines()
verdict(said == ["read right", "write sent"], f"{'; '.join(said)}; HTTP shows {cluster.state('hall/h')['seats']}")
