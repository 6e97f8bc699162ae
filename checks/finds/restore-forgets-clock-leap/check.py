"""Keys are kept for an hour. Deposits are made, and the machine's clock leaps two days while the node runs. A backup is
taken and restored, and each deposit is repeated. None may apply twice. CONTROL=1 leaves the clock alone. It needs gcc."""
import time
from clocks import Clocked
from harness import CONTROL, TMP, javac, need, verdict
from operating import kill_all, restore, run

WALLETS = range(10)
c = Clocked("Till", javac("../Till.java"), 1, ["--shards", 2, "--set", "retention=1h"])
c.start_all()


def deposit_to_each():
    time.sleep(3)
    for i in WALLETS:
        need(c.call(f"wallet/w{i}/deposit", {"amount": 1}, f"pay-{i}")[0] == 200, "a deposit failed")
    return sum(c.state(f"wallet/w{i}")["count"] > 1 for i in WALLETS)


deposit_to_each()
c.set_error(0, 0 if CONTROL else 2 * 86_400_000)
need(not deposit_to_each(), "the keys were forgotten before the backup")
run(c, "backup", "--to", TMP + "/backups", env={"LD_PRELOAD": TMP + "/clocks.so", "CLOCKS": c.clocks[0].name})
kill_all(c)
code, said = restore(c, "--from", TMP + "/backups", "--nodes", 1)
need(code == 0, said)
c.start_all()
twice = deposit_to_each()
verdict(not twice, f"after the restore, {twice} of {len(WALLETS)} repeated deposits applied twice")
