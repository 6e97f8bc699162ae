"""A map's key is a record of one string, with a @JsonKey mask, and then with a derived @JsonProperty. A saga's final step
stores such a map, and its result has one. Fails unless the saga completes and the wallet can be read, or the application
is refused at start-up. CONTROL=1 leaves the annotations out."""

from harness import CONTROL, Cluster, build, need, verdict

faults = []
for number, name in [(3, "plain")] if CONTROL else [(1, "masked"), (2, "derived")]:
    try:
        cluster = Cluster("Cards", build("Cards.java", number), nodes=1)
    except RuntimeError as refusal:
        need("key" in str(refusal) and not CONTROL, str(refusal))
        continue
    saga = cluster.saga("pay/ann", 25, wait=8)
    print(saga)
    reads = [cluster.ask("GET", "/v1/objects/wallet" + path, seconds=5) for path in ("/ann", "")]
    print(reads)
    if saga.get("status") != "completed" or reads[0][0] != 200:
        faults.append(f"{name}: the saga is {saga.get('status')}, and a read of the wallet gets {reads[0][0]}")
    cluster.stop_all()
verdict(not faults, "; ".join(faults) or "each saga completed, and its wallet was read")
