"""After a backup, one payout is made with a name and one without. The backup is restored with its own code and with other
code, and each time the client repeats both requests. The named payout must go on by itself with `release-calls --same-course`, and only then.
Any other must be listed. None may be applied twice."""

from harness import BASE, Cluster, build, need, until, verdict
from restoring import Provider, back_up, lose_and_restore, operate, stalled_calls

provider = Provider()
first, second = build("Payouts.java", 1), build("Payouts.java", 2)
c = Cluster("Payouts", first, nodes=1, options=["--app", f"pay=http://127.0.0.1:{BASE}/"])
SELLERS = {"named", "nameless"}


def outcomes():
    listed = {row["key"] for row in stalled_calls(c)}
    return {seller for seller in SELLERS if c.state(f"seller/{seller}")["paid"]}, listed


def pay(flowing):
    """Whether just these payouts end by themselves, and the others are listed."""
    for seller in SELLERS:
        answer = c.call(f"seller/{seller}/payOut", {"ref": seller, "named": seller == "named"}, key="once")
        need(answer[0] == 200, f"the request failed: {answer}")
    return until(lambda: outcomes() == (flowing, SELLERS - flowing), 20)


backup = back_up(c)
need(pay(SELLERS), "the payouts were not made")
wrong = []
for case, code, word, flowing in [
    ("its own code", [], [], set()),
    ("its own code and the same course", [], ["--same-course"], {"named"}),
    ("other code", ["--classpath", second], [], set()),
    ("other code and the same course", ["--classpath", second], ["--same-course", "--despite-changes"], {"named"}),
]:
    lose_and_restore(c, backup, *code)
    operate(c, "release-calls", *word)
    if not pay(flowing):
        wrong.append(f"with {case}, the paid and the listed are {outcomes()}")
wrong += [f"{seller} was paid under {provider.keys(seller)}" for seller in SELLERS if len(provider.keys(seller)) != 1]
verdict(not wrong, "; ".join(wrong) or "each payout went on under its old key, or was listed")
