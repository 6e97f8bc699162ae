"""A state holds a record whose second constructor has @JsonCreator, which does not change how answers show it.
Release 0.4.0 describes its doubles, so generated clients give a float or a number. Undescribed, they are Decimals.
Fails unless the OpenAPI description has the field. CONTROL=1 has no annotation."""

from harness import CONTROL, Cluster, build, need, verdict
from operating import QUICK_JVM

c = Cluster("Places", build("Places.java", 2 if CONTROL else 1), nodes=1, jvm=QUICK_JVM)
need(c.state("van/v1") == {"at": {"lat": 59.9, "lon": 10.7}}, "the state has another form")
schemas = c.ask("GET", "/v1/openapi.json")[1]["components"]["schemas"]
described = [name for name, schema in schemas.items() if "lat" in schema.get("properties", {})]
verdict(bool(described), f"the schemas that describe the state's point: {described}")
