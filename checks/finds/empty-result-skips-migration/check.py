"""Two calls give a record whose only field is left out, and an empty list of them. The next build migrates the record, and both
are repeated. Fails unless the first gets the migrated record or 410, and that build's Java client gets the empty list.
With CONTROL=1 the migration is there from the start."""

from harness import BASE, CONTROL, JDK, LIB, Cluster, build, need, out, verdict
from operating import QUICK_JVM


def calls(classes):
    url, token = f"http://127.0.0.1:{BASE + 10}", c.file["adminToken"]
    collected = out(JDK + "/bin/java", "-cp", f"{classes}:{LIB}/*", "Reviews$Client", url, token)
    return *c.call("desk/d/judge", {}, "judge-1"), collected


first, second = build("Reviews.java", 2 if CONTROL else 1), build("Reviews.java", 2)
c = Cluster("Reviews", first, nodes=1, jvm=QUICK_JVM)
status, judged, collected = calls(first)
need(status == 200 and collected == "[]", "the first calls failed")
c.stop_all()
c.start_all(second)
status, judged, collected = calls(second)
verdict(
    (status == 410 or judged == {"approved": True}) and collected == "[]",
    f"an approval is repeated as {status} {judged}, and the Java client's empty list as {collected}",
)
