"""One byte goes bad in the index block of a table on a shard's leader, of three nodes. The cluster is then backed up to a
bucket with `--keep 1`. Unless that backup fails, it must restore to a cluster that has every wallet.
It needs `weed` on the PATH. CONTROL=1 puts the bad byte in one of the last data blocks of the same table."""
import glob
import os

from harness import CONTROL, Cluster, need, skald, verdict
from operating import QUICK_JVM, errors, kill_all, restore, run
from seaweed import BUCKET, start_store


def varint(data, at):
    value = shift = 0
    while True:
        value, shift, at = value | (data[at] & 127) << shift, shift + 7, at + 1
        if data[at - 1] < 128:
            return value, at


def middle_of_index(table):
    """The last block of a table lists the others by name, each with its offset and length."""
    offset, at = varint(table, table.rindex(b"rocksdb.index") + len("rocksdb.index"))
    return offset + varint(table, at)[0] // 2


start_store()
c = Cluster(jvm=QUICK_JVM, options=["--shards", 1])
WALLETS = [f"w{n}" for n in range(300)]
for wallet in WALLETS:
    need(c.call(f"wallet/{wallet}/deposit", {"amount": 7})[0] == 200, "a deposit failed")
run(c, "backup", "--to", *BUCKET)

(leader,) = [i for i in range(3) if 'skald_shard_leader{shard="0"} 1' in c.once(i, "GET", "/metrics", raw=True)[1]]
tables = glob.glob(f"{c.dir}/n{leader + 1}/data/stores/0/*.sst")
path = max((p for p in tables if b"fullfilter." in open(p, "rb").read()), key=os.path.getsize)
with open(path, "r+b") as file:
    table = file.read()
    at = len(table) - 8000 if CONTROL else middle_of_index(table)
    file.seek(at)
    file.write(bytes([table[at] ^ 0x40]))

code, said = skald("backup", "--dir", c.dir, "--keep", 1, "--to", *BUCKET)
print(f"byte {at} of {len(table)}; backup exited with {code}: {said}; errors: {errors(c)[:1]}", flush=True)
if code:
    verdict(True, "the backup failed, so the sound one stays")
kill_all(c)
code, said = restore(c, "--from", *BUCKET)
if code:
    verdict(False, "the backup succeeded and replaced the sound one, but restore says: " + said[-300:])
for i in range(c.n):
    c.start(i)
healthy = c.wait_healthy(40)
right = healthy and all(c.state("wallet/" + wallet)["balance"] == 7 for wallet in WALLETS)
verdict(right, f"both commands succeeded; the restored cluster is {'' if right else 'not '}sound {errors(c)[:1]}")
