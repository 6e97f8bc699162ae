"""A state holds a class that is equal by its id, and has a final list with a getter. The application must be refused at
start-up, with the field's name and the remedy. Once it declares the class with storeAs, the list must come back."""
from harness import Cluster, build, until, verdict

c = Cluster("Shop", build("Shop.java", 1), nodes=1, start=False)
c.start(0)
if not until(lambda: not c.alive(), 90) or "Customer.orders" not in c.log(0) or "storeAs(Order.class" not in c.log(0):
    verdict(False, "the undeclared class was not refused by its field's name: " + c.log(0)[-500:])
c.start_all(build("Shop.java", 2))
order = {"id": "o1", "lines": ["lamp", "desk"]}
answer = c.call("customer/ada/place", order)
got = c.state("customer/ada")["orders"]
verdict(answer[0] == 200 and got == [order], f"storing {order} got {answer[0]}, and the state has {got}")
