"""Lets the tests use the Python client. drivers.py describes the lines that it reads and writes."""

import json
import ssl
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from decimal import Decimal
from math import inf, nan
from typing import Any

from notes import NotesKinds, filing, notebook, purse
from opentelemetry import trace
from skald_client import Call, Client, Range, Refusal, SkaldError, UnreadableAnswer

ODDITIES = {
    "text": None,
    "colour": None,
    "tree": {"weight": 1, "children": None},
    "totals": {"none": None},
    "reals": [None, nan, inf, -inf, -0.0],
    "ratio": nan,
}


def outcome(value: object) -> object:
    match value:
        case Refusal():
            return {"refused": str(value)}
        case SkaldError():
            return {"status": value.status, "unknown": value.outcome_unknown, "key": value.idempotency_key}
        case ValueError():
            return "invalid"
        case UnreadableAnswer():
            return "unreadable"
    return str(value)


def perform(skald: Client, step: dict[str, Any]) -> object:
    key, number = step.get("key", ""), int(step.get("number", 0))
    match step["do"]:
        case "traced":
            ids = int(step["trace"], 16), int(step["span"], 16)
            span = trace.SpanContext(*ids, False, trace.TraceFlags(1), trace.TraceState([("shop", "1")]))
            with trace.use_span(trace.NonRecordingSpan(span)):
                return perform(skald, step["step"])
        case "append":
            return str(skald.call(notebook.append(key, {"number": number}, idempotency_key=step.get("idempotencyKey"))))
        case "together":
            barrier = threading.Barrier(len(step["calls"]), timeout=60)

            def after_barrier(each: dict[str, Any]) -> object:
                barrier.wait()
                try:
                    return perform(skald, each)
                except (Refusal, SkaldError) as error:
                    return outcome(error)

            with ThreadPoolExecutor(barrier.parties) as threads:
                return list(threads.map(after_barrier, step["calls"]))
        case "crowd":  # So many callers take turns at `size` steps, each on a key of its own.
            turns = iter(range(step["size"]))

            def caller(_: int) -> set[str]:
                return {json.dumps(perform(skald, step["step"] | {"key": f"{key}{turn}"})) for turn in turns}

            with ThreadPoolExecutor(number) as threads:
                return list(set[str]().union(*threads.map(caller, range(number))))
        case "appendAll":
            calls = [notebook.append(call["key"], {"number": int(call["number"])}) for call in step["calls"]]
            return [outcome(each) for each in skald.call_all(calls)]
        case "fillAndLook":
            return [cents(each) for each in skald.call_all(map(fill_or_look, step["calls"]))]
        case "state":
            return [str(each) for each in skald.state(notebook, key)["numbers"]]
        case "look":
            return str(skald.call(purse.look(key, {}))["cents"])
        case "echo":
            sent = kinds(step["size"])
            return skald.call(notebook.echo(key, {"value": sent})) == sent
        case "odd":  # By their text, since NaN equals nothing.
            answers = [skald.call(notebook.odd(key, {"absent": absent})) for absent in (False, True)]
            return repr(answers) == repr([ODDITIES, None])
        case "inexact":
            return skald.call(notebook.append(key, {"number": float(number)}))  # type: ignore[typeddict-item]
        case "notFinite":
            return skald.call(notebook.echo(key, {"value": {**kinds(0), "raw": [float("nan")]}}))
        case "run":
            return skald.run(filing(key, {"notebook": key}), wait=step["wait"]).status
        case "result":
            return str(skald.wait(filing, key, 60).result_of(filing)["stamp"])
        case "progress":
            it = skald.wait(filing, key, 0)
            return [it.decided, it.parent, it.children_left, it.refusal, it.next_round_at]
        case "inspect":
            status = skald.inspect(filing, key)
            return status.status if status else "none"
        case "signal":
            return skald.signal(filing.approval(key, {"stamp": number})).status
        case "cancel":
            return skald.cancel(filing, key).status
        case "fill":
            skald.call(purse.fill(key, {"cents": number}))
            return True
        case "find":
            return [f"{name}={each['cents']}" for name, each in skald.find(purse, "byCents", number).found.items()]
        case "richest":
            return list(skald.find(purse, "richest", within=Range(number, number + 2, reverse=True)).found)
        case "totals":
            totals = skald.totals(purse, "richest")
            return [str(totals.count), str(totals.sum)]
        case "findSagas":
            return [f"{name}={each.status}" for name, each in skald.find_sagas(filing, "byNotebook", key).found.items()]
        case "changes":
            cursors = skald.feed_cursors(purse, datetime.fromtimestamp(number / 1000, UTC))
            changes = [each for cursor in cursors for each in skald.changes(purse, cursor).entries]
            return [f"{each.object}={each.state and each.state['cents']}" for each in changes]
        case "outcomes":
            cursors = skald.feed_cursors(filing, datetime.fromtimestamp(number / 1000, UTC))
            return [f"{each.id}={each.status}" for cursor in cursors for each in skald.outcomes(filing, cursor).entries]
        case "watch":
            seen = skald.watch(purse, key, step["after"], step["wait"])
            return [str(seen.value["cents"]), seen.skipped, seen.version]
        case "watchSaga":
            now = skald.watch_saga(filing, key, step["after"], step["wait"])
            return [now.value.status, now.skipped, now.version]
        case "watchToken":
            return skald.watch_token(purse, key, 60)
        case "journal":
            return len(skald.journal(notebook, key).entries)
    raise AssertionError(step)


def fill_or_look(call: dict[str, str]) -> Call[Any]:
    return purse.fill(call["key"], {"cents": int(call["number"])}) if "number" in call else purse.look(call["key"], {})


def cents(answer: object) -> object:
    return str(answer["cents"]) if isinstance(answer, dict) else outcome(answer or "filled")


def kinds(size: int) -> NotesKinds:
    return {
        "large": -(2**63),
        "small": 7,
        "real": 1e17,
        "exact": Decimal("0.12345678901234567890"),
        "huge": 10**30,
        'it\'s "from"': '"\\ud8001", 12345678901234567890 \U00010000',
        "colour": "GREEN",
        "at": "2030-01-31T09:00:00Z",
        "totals": {"__proto__": 1} | {f"k{i}": i if i % 10 else 2**63 - 1 - i for i in range(size)},
        "maybe": None,
        "tree": {"weight": 1, "children": [{"weight": 2**63 - 1, "children": []}]},
        "raw": [9007199254740993, 1, Decimal("0.10000000000000000001"), None],
    }


def connect(step: dict[str, Any]) -> Client:
    return Client(
        step["nodes"],
        step["token"],
        timeout=step["timeoutMs"] / 1000,
        attempt_timeout=step["attemptTimeoutMs"] / 1000,
        tls=ssl.create_default_context(cafile=step["authority"]) if "authority" in step else None,
    )


def main() -> None:
    skald = None
    for step in map(json.loads, sys.stdin):
        answer: object = True
        try:
            if skald and step["do"] != "connect":
                answer = perform(skald, step)
            else:
                skald = connect(step)
        except (Refusal, SkaldError, UnreadableAnswer, ValueError) as error:
            answer = outcome(error)
        print(json.dumps(answer), flush=True)


if __name__ == "__main__":
    main()
