"""The nodes run on the application's own java command line, as embedded ones do. Twelve bills are paid after a backup, which is then restored.
During the recovery a build is deployed that changes only a callName(), and the client then repeats the bills under their keys. None may be
charged twice. CONTROL=1 runs the restored nodes on the command line that skald makes."""
import time
from harness import BASE, CHECKOUT, CONTROL, Cluster, need, until, verdict
from operating import QUICK_JVM, kill_all, restore, run, steady
from restoring import Provider, back_up, compiled_for, refuses_same_course

first, second = (compiled_for(CHECKOUT, "../bucket-backup-misses-half-deploy/Shop.java", number) for number in (1, 2))
provider, bills = Provider(), [f"b{n}" for n in range(12)]
c = Cluster("Shop", first, options=["--app", f"cards=http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)


def pay():
    for name in bills:
        need(c.call(f"account/{name}/pay", {"ref": name}, name)[0] == 200, "a bill was refused")


backup = back_up(c)
pay()
need(until(lambda: len(provider.ledger) == len(bills), 20), f"the first charges were {provider.ledger}")
kill_all(c)
code, said = restore(c, "--from", backup, "--hosts", "127.0.0.1,127.0.0.1,127.0.0.1")
need(code == 0, said)
c.start_all(None if CONTROL else first)
run(c, "release-calls", "--same-course", "--despite-changes")  # The deploy must take that back.
run(c, "upgrade", "--classpath", second)
for node in range(c.n):
    c.kill(node, 15)
    c.start(node, None if CONTROL else second)
    need(steady(c), "a node did not come back")
pay()
if refuses_same_course(c):
    run(c, "release-calls")
time.sleep(8)
twice = [name for name in bills if len(provider.keys(name)) > 1]
verdict(not twice, f"{len(twice)} of 12 bills were charged twice, and {len(c.listing('stalled'))} items are listed")
