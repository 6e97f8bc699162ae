"""Sends a keyed call, and then other bodies under its key, both before and after a deploy that needs no migration. By then the journal has
expired. It fails if another spelling of the first value gets 409, if another value gets the first answer, or if either has an effect.
"""

import time
from harness import Cluster, build, need, verdict

A, B = '{"sku":"a","count":1}', '{"count":"2","sku":"b"}'
ID = "0000000a-0000-0000-0000-00000000000b"
VALUES = {  # the first value, other spellings of it, and other values or invalid ones
    "whole": (
        "9007199254740993",
        ['"9007199254740993"'],
        ["9007199254740992", "9007199254740993.0", '"+9007199254740993"', '""'],
    ),
    "wholes": (
        '{"1":[1],"2":[]}',
        ['{"2":[],"1":["1"]}', '{"1":[1.0],"2":[]}'],
        ['{"1":[],"2":[1]}', '{"1":["1.5"],"2":[]}'],
    ),
    "decimal": ("100", ["1e2"], ["100.000000000000000000001"]),
    "text": ('"é"', ['"\\u00e9"'], ['"e"', '"é "']),
    "moment": (
        '"2030-01-01T09:00:00Z"',
        ['"2030-01-01T10:00:00.000+01:00"', '"2030-01-01 09:00:00Z"'],
        ['"2030-01-01T09:00:00.001Z"'],
    ),
    "dated": ('"2030-01-01T09:00:00.100Z"', ['"2030-01-01T10:00:00.100+01:00"'], ['"2030-01-01T09:00:00.900Z"']),
    "offset": ('"2030-01-01T09:00:00Z"', ['"2030-01-01T09:00:00+00:00"'], ['"2030-01-01T09:00:00+01:00"']),
    "span": ('"PT60S"', ['"PT1M"', '"1m"'], ['"PT61S"']),
    "id": (f'"{ID}"', [f'"{ID.upper()}"'], [f'"{ID[:-1]}c"']),
    "lines": (f"[{A},{B}]", [f"[{B},{A}]"], [f"[{A}]"]),
    "listed": (f"[{A},{B}]", [f"[{A}, {B}]"], [f"[{B},{A}]"]),
    "raw": ('{"a":1,"b":[]}', ['{"b":[],"a":1}'], ['{"a":"1","b":[]}', '{"a":1,"b":{}}', '{"a":1,"b":[],"c":null}']),
    "maybe": ("null", [" null"], ['""']),
}
CHANGED = {  # the same, for the second build
    "added": ("1", ['1,"note":null', '"1"'], ['1,"note":""']),
    "removed": ('1,"note":"n"', ["1"], ["2"]),
    "widened": ("1", ["1.0"], ["1.5"]),
    "limit": ("0", ['"0"'], ["null", "1"]),
    "ordered": ('["b","a"]', ['["b", "a"]'], ['["a"]']),
}
c = Cluster("Desk", build("Desk.java", 1), nodes=1)
wrong = []


def send(name, value):
    return c.call(f"counter/{name}/{name}", f'{{"v":{value}}}'.encode(), key="first")


def repeat(cases):
    for name, (first, same, other) in cases.items():
        for value in same + other:
            status = send(name, value)[0]
            if status not in ((200, 410) if value in same else (400, 409, 410)):
                wrong.append(name)
                print(f"{name}: after {first}, {value} got {status}")


for name, (first, _, _) in {**VALUES, **CHANGED}.items():
    need(send(name, first) == (200, 1), f"{name}: {send(name, first)}")
repeat(VALUES)
c.stop_all()
time.sleep(2)
c.start_all(build("Desk.java", 2))
repeat({**VALUES, **CHANGED})
wrong += [name for name in {**VALUES, **CHANGED} if c.state("counter/" + name) != {"handled": 1}]
verdict(not wrong, f"repeats were misjudged for {sorted(set(wrong))}")
