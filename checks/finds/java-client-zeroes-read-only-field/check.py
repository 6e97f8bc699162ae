"""A state's balance has @JsonProperty(access = READ_ONLY). After a deposit of 500, the Java client of the same build reads the state.
Fails unless it gives 500 or throws, or the application is refused. CONTROL=1 leaves the annotation out."""

from harness import BASE, CONTROL, JDK, LIB, Cluster, build, need, out, verdict

classes = build("Accounts.java", 2 if CONTROL else 1)
try:
    cluster = Cluster("Accounts", classes, nodes=1)
except RuntimeError as refusal:
    need("balance" in str(refusal) and not CONTROL, str(refusal))
    verdict(True, "the application was refused, and the field named")
need(cluster.call("account/ann/deposit", {"amount": 500})[0] == 200, "no deposit")
url = f"http://127.0.0.1:{BASE + 10}"
read = out(JDK + "/bin/java", "-cp", f"{classes}:{LIB}/*", "Accounts$Reader", url, cluster.file["token"])
verdict(read in ("500", "refused"), f"HTTP gives {cluster.state('account/ann')}, and the Java client gives {read}")
