"""The application's class path begins with an empty folder. The cluster is restored with the backup's own code, its calls
are released, and five new bills are started. It fails if they are not charged. CONTROL=1 puts a file in that folder."""
import pathlib
from harness import BASE, CONTROL, TMP, Cluster, javac, verdict
from operating import run
from restoring import Provider, back_up, lose_and_restore

provider, resources = Provider(), pathlib.Path(TMP, "resources")
resources.mkdir()
if CONTROL:
    (resources / "shop.properties").write_text("name=shop\n")
c = Cluster("Shop", f"{resources}:{javac('Shop.java')}", nodes=1, options=["--app", f"cards=http://127.0.0.1:{BASE}"])
print(lose_and_restore(c, back_up(c)))
run(c, "release-calls", "--same-course")
ends = [c.saga(f"bill/b{n}", {"cents": 100}, wait=3).get("status") for n in range(5)]
listed = [row["reason"] for row in c.listing("stalled") if "call" in row]
verdict(
    set(ends) == {"completed"},
    f"{len(provider.ledger)} of 5 bills were charged, and {len(listed)} calls are listed: {str(listed[:1])[:200]}",
)
