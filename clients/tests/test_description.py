"""Makes every request that the OpenAPI description has, and checks a real node's answers against it."""

from urllib.parse import urlencode

from cluster import until
from jsonschema import Draft202012Validator


def closed(schema, document, open_here=False):
    """Forbids the fields that a schema does not name, which the description itself leaves room for."""
    if isinstance(schema, list):
        return [closed(each, document, open_here) for each in schema]
    if not isinstance(schema, dict):
        return schema
    if open_here:  # A member of allOf, whose siblings name other fields.
        schema = resolved(schema, document)
    copy = {name: closed(value, document, name == "allOf") for name, value in schema.items()}
    if not open_here and ("properties" in schema or "allOf" in schema):
        copy["unevaluatedProperties"] = False
    return copy


def resolved(part, document):
    if "$ref" not in part:
        return part
    _, _, kind, name = part["$ref"].split("/")
    return document["components"][kind][name]


class Described:
    def __init__(self, node):
        self.node = node
        given = node.request("GET", "/v1/openapi.json").json()
        self.document = closed(given, given)
        self.operations = {
            operation["operationId"]: (method.upper(), path, operation)
            for path, methods in self.document["paths"].items()
            for method, operation in methods.items()
        }
        self.succeeded = set()

    def validate(self, value, schema):
        Draft202012Validator({**schema, "components": self.document["components"]}).validate(value)

    def ask(self, name, status, body=None, headers=None, **arguments):
        """Sends the description's own example unless there is a body. Only described parameters can be given."""
        method, path, operation = self.operations[name]
        parameters = [resolved(each, self.document) for each in operation.get("parameters", [])]
        places = {"Authorization": "header"} | {each["name"]: each["in"] for each in parameters}
        given = {"path": {}, "query": {}, "header": {}}
        for argument, value in (arguments | (headers or {})).items():
            given[places[argument]][argument] = value
        if "requestBody" in operation:
            takes = operation["requestBody"]["content"]["application/json"]
            body = takes["example"] if body is None else body
            if status != 400:
                self.validate(body, takes["schema"])
        target = path.format(**given["path"]) + "?" + urlencode(given["query"], doseq=True)
        answer = self.node.request(method, target, body, given["header"])
        assert answer.status == status, answer.data
        response = resolved(operation["responses"][str(status)], self.document)
        self.validate(answer.json(), response["content"][answer.headers["Content-Type"]]["schema"])
        if "Skald-Type-Hash" in answer.headers:
            assert "Skald-Type-Hash" in response["headers"]
            assert answer.headers["Skald-Type-Hash"] == operation["x-skald-type-hash"]
        if status < 300:
            self.succeeded.add(name)
        return answer.json()


def test_real_answers_fit_the_description(node):
    api = Described(node)
    for name in ("health", "token", "routes", "openapi", "batch.send"):
        api.ask(name, 200)
    cursors = api.ask("notebook.changes", 200)["next"]
    call_objects(api)
    run_sagas(api)
    assert [entry for cursor in cursors for entry in api.ask("notebook.changes", 200, cursor=cursor)["entries"]]
    assert api.ask("notebook.list", 200, prefix="described", state="true")["objects"]
    assert api.ask("filing.list", 200, headers={"status": "completed", "from": "0"})["sagas"]
    for name in ("filing.list", "purse.list", "purse.changes", "filing.changes"):
        api.ask(name, 200)
    look_up(api)
    assert set(api.operations) - api.succeeded == {"stream"}  # It has no JSON answer.


def look_up(api):
    api.ask("purse.call.fill", 200, {"cents": 77}, key="described")
    for owner, index, value, field in (
        ("purse", "byCents", "77", "objects"),
        ("filing", "byNotebook", "described", "sagas"),
    ):
        path = f"/v1/indexes/{owner}/{index}?value={value}"
        until(lambda path=path, field=field: api.node.request("GET", path).json().get(field))
        assert api.ask(f"{owner}.find.{index}", 200, value=[value], state="true")[field]
        api.ask(f"{owner}.find.{index}", 400, value=[value, value])
    until(lambda: api.node.request("GET", "/v1/indexes/purse/richest/totals").json().get("count"))
    assert api.ask("purse.find.richest", 200, reverse="true", **{"from": "77"})["objects"]
    assert api.ask("purse.totals.richest", 200)["sum"]


def call_objects(api):
    key, once = "described", {"Idempotency-Key": "once"}
    assert api.ask("notebook.get", 200, key=key)["written"] is False
    api.ask("notebook.get", 401, key=key, headers={"Authorization": "Bearer wrong"})
    api.ask("notebook.call.append", 200, key=key, headers=once)
    api.ask("notebook.call.append", 409, {"number": 2}, key=key, headers=once)
    api.ask("notebook.call.append", 400, {"numeral": 2}, key=key)
    api.ask("notebook.call.append", 412, key=key, headers={"Skald-After": "never", "Idempotency-Key": "next"})
    api.ask("notebook.call.append", 422, {"number": 13}, key=key)
    for name in ("call.echo", "call.clear-later", "call.import", "get", "watch", "journal", "collections"):
        api.ask("notebook." + name, 200, key=key)
    for absent in (False, True):
        api.ask("notebook.call.odd", 200, {"absent": absent}, key=key)
    assert api.ask("notebook.schedules", 200, key=key)["schedules"]
    assert api.ask("notebook.journal", 200, key=key, limit=1)["next"]
    for name in ("call.look", "watch", "journal", "schedules", "collections"):
        api.ask("purse." + name, 200, key=key)
    assert api.ask("purse.get", 200, key=key)["typeHash"] == api.operations["purse.get"][2]["x-skald-type-hash"]
    calls = [
        {"type": "notebook", "key": key, "handler": "append", "body": {"number": 13}, "idempotencyKey": "b"},
        {"type": "purse", "key": key, "handler": "look", "body": {}},
    ]
    assert [entry["status"] for entry in api.ask("batch.send", 200, calls)] == [422, 200]


def run_sagas(api):
    wait = {"Prefer": "wait=60"}
    api.ask("filing.get", 404, id="done")
    for saga, notebook in (("done", "described"), ("undone", "described"), ("stuck", "empty")):
        api.ask("filing.start", 202, {"notebook": notebook}, id=saga)
    api.ask("filing.start", 409, {"notebook": "other"}, id="done")
    until(lambda: api.ask("filing.get", 200, id="done").get("awaiting"))
    api.ask("filing.signal.approval", 200, id="done")
    assert api.ask("filing.get", 200, id="done", headers=wait)["result"] == {"stamp": 1}
    api.ask("filing.start", 200, {"notebook": "described"}, id="done", headers=wait)
    api.ask("filing.cancel", 409, id="done")
    api.ask("filing.cancel", 200, id="undone")
    assert api.ask("filing.get", 200, id="undone", headers=wait)["reason"]
    api.ask("filing.signal.approval", 200, id="stuck")
    until(lambda: {"decided", "stalled"} <= set(api.ask("filing.get", 200, id="stuck")))
    for saga in ("done", "undone", "stuck"):
        assert api.ask("filing.journal", 200, id=saga)["entries"]
        assert api.ask("filing.watch", 200, id=saga, after="stale")["skipped"]
