"""A TypeScript worker has a ledger of its own, over Knex. Its step takes a basket's items with Promise.all, and refuses if
one is sold out. The worker is started again whenever it exits. It must never exit, and that sale must be compensated with
no stock taken. CONTROL=1 takes the items one after another. It needs PostgreSQL and npm."""
import atexit
import glob
import os
import shutil
import socket
import subprocess
import tempfile
import threading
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
    home = shutil.copytree(CHECKOUT + "/clients/typescript", TMP + "/worker")
    shutil.copy(HERE + "/store.mjs", home)
    subprocess.run("npm install --silent --no-audit pg@8 knex@3 && npx tsc", shell=True, check=True, cwd=home)
    return ["node", home + "/store.mjs"]


def sql(text):
    return out("psql", "-qAt", "-c", text)


start_postgres()
sql("create table skald_calls (key text primary key, request text, status int, answer text, at timestamptz)")
sql(
    "create table stock (item text primary key, units int); insert into stock values ('hat', 0), ('coat', 100), ('cap', 100)"
)
exits, ended = [], threading.Event()


def supervise(command):
    while not ended.is_set():
        worker = subprocess.Popen(command, stdout=open(TMP + "/worker.log", "a"), stderr=subprocess.STDOUT)
        PROCS.append(worker)
        exits.append(worker.wait())


atexit.register(ended.set)
threading.Thread(target=supervise, args=[worker_command()], daemon=True).start()
need(until(lambda: socket.socket().connect_ex(("127.0.0.1", BASE)) == 0, 30), "the worker did not start")
settings = ["--app", f"store=http://127.0.0.1:{BASE}/", "--app", "secret=" + SECRET]
cluster = Cluster("Shop", javac("../worker-write-escapes-rollback/Shop.java"), nodes=1, options=settings)

need(cluster.saga("sale/sound", {"items": ["coat"]}, wait=30)["status"] == "completed", "a sound sale failed")
status = cluster.saga("sale/sold-out", {"items": ["hat", "coat"]}, wait=10)["status"]
taken = 99 - int(sql("select units from stock where item = 'coat'"))
print(*[line.strip() for line in open(TMP + "/worker.log") if line.startswith("Error")][:1])
verdict(
    status == "compensated" and not exits and not taken,
    f"the worker exited {len(exits)} times, and the sale with a sold-out hat is {status} and took {taken} coats",
)
