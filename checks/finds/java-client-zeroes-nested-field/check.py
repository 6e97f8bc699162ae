"""The Java client of the same build reads three debts of 500, each hidden by an annotation on the field that holds its record.
Two of the records have @JsonInclude(NON_DEFAULT). Fails unless the client gives 500 or throws, for each. CONTROL=1 hides nothing."""

from harness import BASE, CONTROL, JDK, LIB, Cluster, build, out, verdict

classes = build("Accounts.java", 2 if CONTROL else 1)
cluster = Cluster("Accounts", classes, nodes=1)
url = f"http://127.0.0.1:{BASE + 10}"
debts = out(JDK + "/bin/java", "-cp", f"{classes}:{LIB}/*", "Accounts$Reader", url, cluster.file["token"]).split()
verdict(set(debts) <= {"500", "refused"}, f"the Java client reads three debts of 500 as {debts}")
