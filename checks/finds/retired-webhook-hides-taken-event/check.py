"""Two webhooks each get an event with the id 1001. The first is refused, and the second credited. One deploy retires the first
webhook, and another renames the second, whose provider then repeats its event. It fails if that is credited again.
With CONTROL=1 the ids differ."""
import time
from harness import CONTROL, Cluster, build, need, verdict

created = int(time.time())


def post(route, number="1001", amount=100, wallet="ann"):
    event = {"id": number, "created": created, "amount": amount, "wallet": wallet}
    return c.ask("POST", "/v1/webhooks/" + route, event)[0]


c = Cluster("Shop", build("Shop.java", 1), nodes=1)
time.sleep(4)
first = [post("bank", "7" if CONTROL else "1001", 5000, "bob"), post("psp")]
need(first == [422, 200], f"the first events got {first}")
answers = []
for number, route in (2, "psp"), (3, "cards"):
    c.stop_all()
    c.start_all(build("Shop.java", number))
    time.sleep(3)
    answers.append(post(route))
balance = c.state("wallet/ann")["balance"]
verdict(balance == 100, f"the repeats of a payment of 100 got {answers}, and the wallet has {balance}")
