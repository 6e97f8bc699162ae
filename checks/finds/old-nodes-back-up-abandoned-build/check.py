"""On 0.6.0 the command given to `skald upgrade` fails, so the node never gets build 2, which has build 1's manifest. This release's
command then backs the node up. The backup must restore build 1, or refuse. CONTROL=1 leaves the failed deploy out, and must not refuse."""
import os
from harness import CONTROL, TMP, Cluster, need, skald, verdict
from operating import kill_all, release, restore, run
from restoring import compiled_for

old = os.environ.get("OLD") or release("0.6.0")
c = Cluster("Till", compiled_for(old, "Till.java", 1), nodes=1, checkout=old)
if not CONTROL:
    faulty = compiled_for(old, "Till.java", 2)
    code, said = skald("upgrade", "--dir", c.dir, "--classpath", faulty, "--", "false", "{host}", checkout=old)
    need(code == 1, "the deploy did not fail")
run(c, "backup", "--to", TMP + "/backups")
kill_all(c)
code, said = restore(c, "--from", TMP + "/backups")
if code:
    verdict(not CONTROL and "--classpath" in said, "refused: " + said)
c.start_all()
need(c.call("wallet/ada/deposit", {"cents": 199})[0] == 200, "no deposit")
wallet = c.state("wallet/ada")
verdict(wallet == {"cents": 199}, f"with the backup's own code, a deposit of 199 leaves {wallet}")
