"""The Java client of the same build reads two debts of 500. One is under @JsonIgnoreProperties(allowGetters = true), so
answers show it. The other is a WRITE_ONLY primitive in a record with @JsonInclude(NON_DEFAULT). Fails unless the client
gives 500 or throws, for each. CONTROL=1 leaves out the annotations on the classes."""

from harness import BASE, CONTROL, JDK, LIB, Cluster, build, out, verdict

classes = build("Accounts.java", 2 if CONTROL else 1)
cluster = Cluster("Accounts", classes, nodes=1)
url = f"http://127.0.0.1:{BASE + 10}"
loan, card = out(JDK + "/bin/java", "-cp", f"{classes}:{LIB}/*", "Accounts$Reader", url, cluster.file["token"]).split()
verdict(
    loan in ("Optional[500]", "refused") and card in ("500", "refused"),
    f"HTTP gives the loan as {cluster.state('loan/ann')}. The Java client reads its debt as {loan}, and the card's as {card}",
)
