"""A sale holds a seat, and then reads a score in blocking code from a service that refuses connections, and from one that
takes them and never answers. Each must free its seat soon after its deadline of 3 s, well before an attempt's time-out.
"""

import socket
from harness import Cluster, javac, until, verdict

c = Cluster("Shop", javac("Shop.java"), nodes=1)
refusing, silent = socket.socket(), socket.create_server(("127.0.0.1", 0))
refusing.bind(("127.0.0.1", 0))
sales = {"sale/refused": refusing, "sale/silent": silent}
for sale, service in sales.items():
    c.saga(sale, {"port": service.getsockname()[1]})
until(lambda: all(c.saga(sale)["status"] == "compensated" for sale in sales), 7, 0.2)
ends, held = [c.saga(sale) for sale in sales], c.state("stock/seat")["held"]
verdict(held == 0, f"{held} seats are held, and the sales are {ends}")
