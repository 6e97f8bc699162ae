"""A wallet is read and exported after an upgrade, and again once a hung handler has quarantined it. Nothing was written in
between, so each answer must be the same as before, or an error. CONTROL=1 leaves the hung handler out."""
from harness import CONTROL, Cluster, build, need, skald, until, verdict
from operating import QUICK_JVM, run

c = Cluster("Bank", build("Bank.java", 1), jvm=QUICK_JVM)
need(c.call("wallet/ada/pay", {"amount": 7})[0] == 200, "no payment")
c.stop_all()
run(c, "upgrade", "--classpath", build("Bank.java", 2))
c.start_all()


def answers():
    """Those that claim success."""
    client = {"Authorization": "Bearer " + c.file["token"]}
    status, body = c.ask("GET", "/v1/objects/wallet/ada", headers=client, seconds=10)
    got = {"a client's read": body["state"]} if status == 200 else {}
    status, body = c.ask("GET", "/v1/objects/wallet/ada/collections", headers=client, seconds=10)
    if status == 200 and not any("error" in entry for entry in body["entries"]):
        got["its collections"] = body["entries"]
    code, said = skald("export", "wallet", "--dir", c.dir)
    return got | ({"export": said} if code == 0 else {})


before = answers()
print("before:", before)
need(len(before) == 3 and "secret" not in str(before) and "700" in before["export"], "the first answers are wrong")
if not CONTROL:
    c.once(0, "POST", "/v1/objects/wallet/ada/hang", {})
    need(until(lambda: any(row["what"] == "handler" for row in c.listing("stalled")), 30), "no quarantine")
changed = {what: answer for what, answer in answers().items() if answer != before[what]}
verdict(not changed, f"answers that changed, with no error: {changed or 'none'}")
