"""After a backup, a new version of a plan is deployed, five bills are paid under it, and it is rolled back. The cluster is restored by the
checklist: with the latest code, and with --same-course unless that is refused. The client repeats the bills under their ids.
None may be charged twice. CONTROL=1 leaves the rollback out."""

from harness import BASE, CHECKOUT, CONTROL, Cluster, need, until, verdict
from operating import QUICK_JVM, run, steady
from restoring import Provider, back_up, compiled_for, lose_and_restore, refuses_same_course

first, second = (
    compiled_for(CHECKOUT, "../backup-after-partial-deploy-charges-twice/Shop.java", number) for number in (1, 2)
)
provider, bills = Provider(), [f"b{n}" for n in range(5)]
c = Cluster("Shop", first, options=["--app", f"cards=http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)


def pay(wait):
    return {c.saga("bill/" + name, {"cents": 100}, wait=wait).get("status") for name in bills}


def deploy(classes):
    run(c, "upgrade", "--classpath", classes)
    for node in range(c.n):
        c.kill(node, 15)
        c.start(node)
        need(steady(c), "a node did not come back")
    until(lambda: (view := c.ask("GET", "/v1/admin/builds")[1]).get("heard") and not view.get("next"), 20)


backup = back_up(c)
deploy(second)
need(pay(5) == {"completed"} and len(provider.ledger) == 5, f"the first charges were {provider.ledger}")
if not CONTROL:
    deploy(first)
lose_and_restore(c, backup, "--classpath", second if CONTROL else first)
pay(0)
if refuses_same_course(c):
    run(c, "release-calls")
ends = pay(3)
twice = [name for name in bills if len(provider.keys(name)) > 1]
listed = len(c.listing("stalled"))
verdict(not twice, f"{len(twice)} of 5 bills were charged twice; they are {ends}, and {listed} items are listed")
