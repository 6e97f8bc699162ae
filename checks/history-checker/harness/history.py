"""What a run left in its folder."""
import json
from bisect import bisect_right
from collections import Counter, defaultdict

from wire import unknown


def lines(path):
    return [json.loads(line) for line in path.open()] if path.exists() else []


def answered(op, *statuses):
    """The attempts that got one of these statuses, the first to end first."""
    return sorted((attempt for attempt in op["tries"] if attempt["status"] in statuses), key=lambda attempt: attempt["t1"])


def may_have_acted(attempt):
    return attempt["status"] in (200, 202) or unknown(attempt["status"])


def began(op):
    return min(attempt["t0"] for attempt in op["tries"])


class History:
    def __init__(self, folder):
        self.folder, self.ops = folder, defaultdict(list)
        for name in ("ops", "typed", "audit-ops", "follow", "newer", "operate", "watch"):
            for op in lines(folder / f"{name}.jsonl"):
                self.ops[op["f"]].append(op)
        self.sagas = {op["id"]: op for op in self.ops["saga"]}
        self.calls, self.events = lines(folder / "service.jsonl"), lines(folder / "events.jsonl")
        self.restored = lines(folder / "restored.jsonl")
        self.clocks = [event for event in self.events if event["event"] == "clock"]
        file = folder / "final.json"
        self.final = json.loads(file.read_text()) if file.exists() else {"sagas": {}, "states": {}, "journals": {}, "repeats": [], "hangs": {}}

    def of(self, *kinds):
        return [op for kind in kinds for op in self.ops[kind]]

    def when(self, event):
        return next((each["t"] for each in self.events if each["event"] == event), None)

    def wall(self, t, bound=max):
        """The wall clock that all nodes share, at a monotonic time. `bound` decides between the two samples around a move."""
        i = max(1, bisect_right(self.clocks, t, key=lambda event: event["t"]))
        return bound(event["wall_minus_mono"] for event in self.clocks[i - 1:i + 1] if event["since"] <= t) + t

    def passed(self, begin, end):
        """The time between two monotonic times, by that wall clock. Skald's promises of time are about it."""
        return self.wall(end) - self.wall(begin, min)

    def index(self):
        """Gives each entry its object and position, and finds entries by kind and value."""
        self.logs, self.entries = self.final["logs"], defaultdict(list)
        for key, log in self.logs.items():
            for position, entry in enumerate(log, 1):
                entry.update(key=key, at=position)
                self.entries[entry["k"], entry["v"]].append(entry)
        self.calls_of = defaultdict(list)
        for call in self.calls:
            self.calls_of[call["op"]].append(call)
        self.listed_signals = Counter((row["key"], row["body"]["value"]) for row in self.final.get("refused", []) if "value" in row["body"])

    def find(self, kind, v):
        return self.entries.get((kind, v), [])

    def effects_of(self, write):
        return [entry for kind in ("write", "launch", "call", "timer", "poke", "nag", "t-add", "t-wipe") for entry in self.find(kind, write["v"])]
