"""A message has a map whose keys are records with a @JsonCreator that parses a string. It fails unless a client can spell them
in that way, as in 0.4.0. With CONTROL=1 the record has a toString() too."""
from harness import CONTROL, Cluster, build, verdict

c = Cluster("Halls", build("Halls.java", 2 if CONTROL else 1), nodes=1)
answer = c.call("hall/h/book", {"guests": {"A:12": "ann"}})
verdict(c.state("hall/h") == {"taken": 1}, f"the booking got {answer}")
