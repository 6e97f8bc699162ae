"""An action times out a stage of its own attempt with "not charged", and then waits for a look-up. The bank's first answer comes between the two.
The stage is that of a charge marked `harmless`, as the recipes mark theirs, or a look-up that races the charge.
Fails if a saga completes with that stand-in. With CONTROL=1 the stage is only that of an unmarked charge."""

import time
from harness import BASE, CONTROL, Cluster, javac, need, serve, verdict

seen = set()


def bank(path, key, body):
    if key not in seen:
        seen.add(key)
        time.sleep(2)
    return 200, {"id": "ch_1"}


serve(bank)
options = ["--app", f"bank=http://127.0.0.1:{BASE}/"]
c = Cluster("Shop", javac("Shop.java"), nodes=1, options=options, env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"})
styles = ["plain"] + ([] if CONTROL else ["harmless", "raced"])
results = {style: c.saga("sale/" + style, {"style": style}, wait=20).get("result") for style in styles}
need(len(seen) == len(styles), "a charge was not sent")
verdict("not charged" not in results.values(), f"the bank charged each sale, and their results are {results}")
