"""A state has a null field, a command's result is a null that is declared @Nullable, and so is an item of a list.
Fails if a node answers 200 with a null that its own OpenAPI description forbids. The TypeScript and Python clients can't
read such an answer, however often their types are generated again."""
from harness import Cluster, javac, verdict

cluster = Cluster("Club", javac("Club.java"))
description = cluster.ask("GET", "/v1/openapi.json")[1]


def forbidden_nulls(value, schema, place):
    if "$ref" in schema:
        schema = description["components"]["schemas"][schema["$ref"].rpartition("/")[2]]
    if value is None and schema.get("type", "null") != "null":
        yield place
    schema = schema.get("anyOf", [schema])[0]
    if value is not None and "$ref" in schema:
        yield from forbidden_nulls(value, schema, place)
    elif isinstance(value, dict):
        for name, field in value.items():
            yield from forbidden_nulls(field, schema.get("properties", {}).get(name, {}), f"{place}.{name}")
    elif isinstance(value, list):
        for item in value:
            yield from forbidden_nulls(item, schema.get("items", {}), place + "[]")


found = []
for method, suffix, body in (("GET", "", None), ("POST", "/visit", {}), ("POST", "/table", {})):
    status, answer = cluster.ask(method, "/v1/objects/member/ann" + suffix, body)
    if status == 200:
        described = description["paths"]["/v1/objects/member/{key}" + suffix][method.lower()]["responses"]["200"]
        found += forbidden_nulls(answer, described["content"]["application/json"]["schema"], "member" + suffix)
verdict(not found, f"nulls that the description forbids: {found}")
