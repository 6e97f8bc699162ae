"""A real PostgreSQL, and the workers under test.

Their one step calls `act`, which records an effect and gives the id's mood: refuse, throw, swallow or huge. With the
word `stray` before the mood, the step leaves code behind that records another effect, and then fails. With
`builder` that code chains its calls (in TypeScript), and with `savepoint` the step ends while one is open. While a
test holds the id, an attempt that finds the mood `hang` waits there, with its effect made and not committed.
"""

import base64
import hmac
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import psycopg
import urllib3
from cluster import BUILT, PATIENCE, ROOT, answers, free_ports, until

KINDS = {"typescript": ["http", "express", "fetch"], "python": ["wsgi", "asgi"]}
OLD, NEW = "whsec_" + "b2xk" * 8, base64.b64encode(b"n" * 32).decode()
LOYALTY = ROOT / "examples/marketplace/loyalty"
SCHEMA = """
create table effects (id text, amount bigint, key text, number serial);
create table moods (id text primary key, mood text);
create function act(who text, amount bigint, key text) returns text language plpgsql as $$
declare feeling text := (select mood from moods where id = who);
begin
  insert into effects values (who, amount, key);
  if feeling = 'hang' then perform pg_advisory_xact_lock_shared(hashtext(who)); end if;
  return coalesce(feeling, '');
end $$;
"""
_http = urllib3.PoolManager(maxsize=32, retries=False, timeout=PATIENCE)


class Database:
    def __init__(self, port):
        self.environment = {"PGHOST": "127.0.0.1", "PGPORT": str(port), "PGUSER": "shop", "PGDATABASE": "postgres"}
        self.connection = psycopg.connect(f"host=127.0.0.1 port={port} user=shop dbname=postgres", autocommit=True)
        self.connection.execute((LOYALTY / "schema.sql").read_text() + SCHEMA)

    def rows(self, sql, *values):
        cursor = self.connection.execute(sql, values)
        return cursor.fetchall() if cursor.description else None

    def effects(self, id):
        return [amount for (amount,) in self.rows("select amount from effects where id = %s order by number", id)]

    def feel(self, id, mood):
        self.rows("insert into moods values (%s, %s) on conflict (id) do update set mood = excluded.mood", id, mood)

    @contextmanager
    def holding(self, id):
        """Gives a function that waits until an attempt hangs, gives its connection's id, and lets later ones pass."""

        def hung():
            sql = "select pid from pg_locks where locktype = 'advisory' and not granted and objid = hashtext(%s)::oid"
            pid = until(lambda: self.rows(sql, id))[0][0]
            self.feel(id, "")
            return pid

        self.rows("select pg_advisory_lock(hashtext(%s))", id)
        self.feel(id, "hang")
        try:
            yield hung
        finally:
            self.rows("select pg_advisory_unlock(hashtext(%s))", id)


@contextmanager
def database(encoding="UTF8"):
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"), default=Path())  # Debian keeps them off the PATH.
    user = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"] if os.getuid() == 0 else []
    port = free_ports(1)
    with tempfile.TemporaryDirectory() as home:
        os.chmod(home, 0o777)

        def run(program, *options):
            command = [*user, programs / program, "--pgdata=data", *options]
            subprocess.run(command, cwd=home, check=True, stdout=subprocess.DEVNULL)

        run("initdb", "--no-sync", "--auth=trust", "--username=shop", "--encoding=" + encoding, "--locale=C")
        run("pg_ctl", "start", "--log=log", f"--options=-h 127.0.0.1 -p {port} -k '' -c fsync=off -N 300")
        try:
            yield Database(port)
        finally:
            run("pg_ctl", "stop", "--mode=immediate")


def command(kind, port):
    gunicorn = [sys.executable, "-m", "gunicorn", "--threads=16", "--no-control-socket", f"--bind=127.0.0.1:{port}"]
    uvicorn = [sys.executable, "-m", "uvicorn", "--no-access-log", f"--port={port}"]
    return {
        "wsgi": [*gunicorn, "taker:wsgi()"],
        "asgi": [*uvicorn, "--factory", "taker:asgi"],
        "loyalty.py": [*gunicorn, f"--chdir={LOYALTY}", "loyalty:worker"],
        "loyalty.ts": ["node", BUILT / "typescript/dist/loyalty.js"],
    }.get(kind, ["node", BUILT / "typescript/dist/taker.js", kind, str(port)])


class Worker:
    def __init__(self, database, kind, secrets=(OLD, NEW)):
        self.database, self.kind, self.secrets, self.port = database, kind, secrets, free_ports(1)
        self.url = f"http://127.0.0.1:{self.port}/"

    def __enter__(self):
        secrets = ",".join(self.secrets)
        settings = {"SECRETS": secrets, "LOYALTY_SECRETS": secrets, "PORT": str(self.port)}
        self.process = subprocess.Popen(
            command(self.kind, self.port),
            cwd=Path(__file__).parent,
            env=os.environ | self.database.environment | settings,
            start_new_session=True,
        )
        until(lambda: self.process.poll() is not None or answers(self.url))
        assert self.process.returncode is None
        return self

    def __exit__(self, *failure):
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        until(lambda: not answers(self.url))

    def kill_and_start(self):
        self.__exit__()
        self.__enter__()

    def post(self, key, body, secret=OLD, age=0, headers=None, path="", **options):
        """Gives the status, the outcome and the answer, which must be signed if it settles the call."""
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        seconds = str(int(time.time() - age))

        def signature(content):
            digest = hmac.digest(base64.b64decode(secret.removeprefix("whsec_")), content, "sha256")
            return "v1," + base64.b64encode(digest).decode()

        signed = {
            "content-type": "application/json",
            "webhook-id": key,
            "webhook-timestamp": seconds,
            "webhook-signature": signature(f"{key}.{seconds}.".encode() + body),
        } | (headers or {})
        sent = options.pop("sent", body)
        answer = _http.request("POST", self.url + path, body=sent, headers=signed, **options)
        right = signature(f"{signed['webhook-signature']}.{answer.status}.".encode() + answer.data)
        if answer.status in (200, 401, 422):
            assert answer.headers.get("skald-signature") == (None if answer.status == 401 else right)
        return answer.status, answer.headers["skald-outcome"], answer.json()

    def run(self, key, amount=5, step="take", padding="", **options):
        return self.post(key, {"step": step, "input": {"id": key, "amount": amount, "padding": padding}}, **options)

    def undo(self, key):
        return self.post(key + "-undo", {"step": "take", "undo": key})
