"""The bank example, as 0.6.0 had it, takes transfers and wires. It is backed up, two nodes of three are rolled to this build, 0.6.0's command
takes them back, and all are rolled. Fails if a command does, if a payment does not complete, or if a balance is wrong."""
import atexit
import glob
import os
import subprocess
import tempfile
import time
from harness import BASE, CHECKOUT, JDK, TMP, Cluster, Offer, extract, need, out, serve, skald, until, verdict
from operating import RELEASES, await_format, release, run

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off -XX:TieredStopAtLevel=1"
ACCOUNTS, PLENTY, paid = 12, 10**6, set()


def compiled(checkout):
    classes = tempfile.mkdtemp(dir=TMP)
    files = glob.glob(sources + "/**/*.java", recursive=True)
    out(JDK + "/bin/javac", "-proc:none", "-cp", out(checkout + "/bin/build") + "/*", "-d", classes, *files)
    return classes


def answer(path, key, body):
    if path == "/payments":
        paid.add(key)
    return 200, "reference"


def payment(i):
    if i % 5:
        return f"transfer/{i}", {"from": f"a{i % ACCOUNTS}", "to": f"a{(i + 5) % ACCOUNTS}", "amount": i + 1}
    return f"wire/{i}", {"from": f"a{i % ACCOUNTS}", "iban": "GB1", "amount": i + 1}


def formats():
    return sorted(node["format"] for node in c.ask("GET", "/v1/admin/builds")[1]["nodes"])


def upgrade(checkout, classes):
    rc, said = skald("upgrade", "--dir", c.dir, "--classpath", classes, checkout=checkout)
    print(said, flush=True)
    if rc:
        verdict(False, f"an upgrade exited with {rc}: {said[-400:]}")


old, sources = os.environ.get("OLD") or release("0.6.0"), extract(RELEASES["0.6.0"], "examples/bank/src/main")
before, after = compiled(old), compiled(CHECKOUT)
serve(answer)
options = ["--app", f"clearing=http://127.0.0.1:{BASE}"]
c = Cluster("dev.skald.bank.Bank", before, options=options, start=False, checkout=old)
c.alive = lambda: [0, 1, 2]
atexit.register(skald, "down", "--dir", c.dir)
run(c, "up", checkout=old)
await_format(c, 6)
for i in range(ACCOUNTS):
    need(c.call(f"account/a{i}/open", {"owner": "ada"})[0] == 200, "no account was opened")
    c.call(f"account/a{i}/deposit", {"amount": PLENTY})
load = Offer(15, lambda i: c.saga(*payment(i)))
time.sleep(2)
run(c, "backup", "--to", TMP + "/backups", "--settings-key", TMP + "/settings.key")
command = [CHECKOUT + "/bin/skald", "upgrade", "--dir", c.dir, "--classpath", after]
with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as roll:
    done = (line for line in roll.stdout if "runs the new code" in line)
    second = next(done, None) and next(done, None)
    roll.terminate()
run(c, "up")
need(second and c.wait_healthy() and until(lambda: formats() == [6, 7, 7], 20), "the roll is not half-way")
upgrade(old, before)
need(until(lambda: formats() == [6, 6, 6], 20), "the nodes did not go back")
upgrade(CHECKOUT, after)
await_format(c, 7)
count = len(load.stop())

expected, ends = {f"a{i}": PLENTY for i in range(ACCOUNTS)}, {}
for path, body in map(payment, range(count)):
    need(c.ask("GET", "/v1/sagas/" + path)[0] == 200, path + " is unknown")
    expected[body["from"]] -= body["amount"]
    if "to" in body:
        expected[body["to"]] += body["amount"]
    else:
        c.ask("POST", f"/v1/sagas/{path}/signals/approval", {"granted": True})
    ends[path] = c.saga(path, body, wait=20)["status"]
wrong = [f"{path} is {end}" for path, end in ends.items() if end != "completed"]
for name, balance in expected.items():
    state = c.state("account/" + name)
    if (state["balance"], state["underWay"]) != (balance, 0):
        wrong.append(f"{name} is {state}, and should have {balance}")
if len(paid) != len(range(0, count, 5)):
    wrong.append(f"the clearing house paid {len(paid)} wires")
verdict(not wrong, f"{count} payments, {len(wrong)} faults {wrong[:5]}")
