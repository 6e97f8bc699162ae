"""A Python worker's step has two branches in asyncio.gather. One refuses while the other is inside a savepoint. The sale
must be compensated, with nothing written. CONTROL=1 leaves the savepoint out. It needs PostgreSQL and micromamba."""
import atexit
import glob
import os
import shutil
import socket
import subprocess
import tempfile
from harness import BASE, CHECKOUT, HERE, PROCS, TMP, Cluster, javac, need, out, until, verdict

SECRET = "c2Vj" * 11
os.environ.update(PGHOST="127.0.0.1", PGPORT=str(BASE + 1), PGUSER="shop", PGDATABASE="postgres")
os.environ.update(SECRET=SECRET, PORT=str(BASE))


def start_postgres():
    programs = max(glob.glob("/usr/lib/postgresql/*/bin/"), default="")
    user = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"] if os.getuid() == 0 else []
    home = tempfile.mkdtemp()
    os.chmod(home, 0o777)

    def run(name, *more):
        return subprocess.run([*user, programs + name, "-D", "data", *more], cwd=home, stdout=-3)

    atexit.register(lambda: (run("pg_ctl", "stop", "-m", "immediate"), shutil.rmtree(home)))
    run("initdb", "--no-sync", "--auth=trust", "--username=shop", "--encoding=UTF8", "--locale=C")
    run("pg_ctl", "start", "--log=log", f"--options=-h 127.0.0.1 -p {BASE + 1} -k ''")


def worker_command():
    packages = "python=3.12 psycopg psycopg-pool msgspec uvicorn urllib3 opentelemetry-api".split()
    out("micromamba", "create", "-y", "-q", "-p", TMP + "/python", "-c", "conda-forge", *packages)
    os.environ["PYTHONPATH"] = CHECKOUT + "/clients/python/src"
    return [TMP + "/python/bin/python", HERE + "/store.py"]


def sql(text):
    return out("psql", "-qAt", "-c", text)


start_postgres()
sql("create table skald_calls (key text primary key, request text, status int, answer text, at timestamptz)")
sql(
    "create table stock (item text primary key, units int); insert into stock values ('hat', 0), ('coat', 100), ('cap', 100)"
)
PROCS.append(subprocess.Popen(worker_command(), stdout=open(TMP + "/worker.log", "w"), stderr=subprocess.STDOUT))
need(until(lambda: socket.socket().connect_ex(("127.0.0.1", BASE)) == 0, 30), "the worker did not start")
settings = ["--app", f"store=http://127.0.0.1:{BASE}/", "--app", "secret=" + SECRET]
cluster = Cluster("Shop", javac("../worker-write-escapes-rollback/Shop.java"), nodes=1, options=settings)

need(cluster.saga("sale/sound", {"items": ["coat"]}, wait=30)["status"] == "completed", "a sound sale failed")
status = cluster.saga("sale/sold-out", {"items": ["hat"]}, wait=8)["status"]
written = 99 - int(sql("select units from stock where item = 'cap'"))
print(*[line[:100] for line in open(TMP + "/worker.log") if line.startswith("psycopg")][:1])
verdict(status == "compensated" and not written, f"the sale of a sold-out hat is {status}, and wrote {written} times")
