"""A query and a keyed command answer with a stream of rows, whose omitted nulls would take the answer past its size limit.
It fails unless every answer, a repeat's included, has all its rows."""
from harness import Cluster, javac, verdict
from operating import QUICK_JVM

c = Cluster("Lists", javac("Lists.java"), nodes=1, jvm=QUICK_JVM)
wrong = []
for handler, count in [("read", 3), ("read", 3000), ("read", 40_000), ("take", 3), ("take", 3000)] * 2:
    status, answer = c.call(f"table/t/{handler}", {"count": count}, key=f"{handler}{count}")
    if status != 200 or [row["n"] for row in answer["rows"]] != list(range(count)):
        wrong.append(f"{handler} of {count} got {status} {str(answer)[:200]}")
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
