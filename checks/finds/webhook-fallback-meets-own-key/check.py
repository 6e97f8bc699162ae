"""A webhook books a payment against a debt, orElse to the same account's credit, through one handler. Nothing is owed, so the first
is refused. The provider sends the event three times. Fails unless the credit is booked once. CONTROL=1 gives the fallback another handler."""
import time

from harness import CONTROL, Cluster, javac, verdict
from hooks import pay

cluster = Cluster("Pots", javac("Pots.java"), nodes=1)
created = time.time()
answers = [pay(cluster, "other-handler" if CONTROL else "same-handler", created) for _ in range(3)]
account = cluster.state("account/ann")
verdict(account["credit"] == 100, f"the provider got {answers} for a payment of 100, and the account is {account}")
