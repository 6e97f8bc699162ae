"""Runs each client in a process of its own, so that one test serves all three.

A driver reads a line of JSON that names a method of its client, and writes a line with the outcome: the result,
{"refused"}, {"status", "unknown", "key"}, "invalid" or "unreadable". Numbers of 64 bits travel as strings.
"""

import json
import os
import sys
from contextlib import contextmanager
from subprocess import PIPE

from cluster import BUILT, ROOT, output, running

LANGUAGES = ["java", "typescript", "python"]


class Driver:
    def __init__(self, language, process):
        self.language, self.process = language, process

    def do(self, method, key="a", **arguments):
        print(json.dumps({"do": method, "key": key, **arguments}), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def connect(self, nodes, token="secret", timeout=60, attempt_timeout=60, **options):
        times = {"timeoutMs": int(timeout * 1000), "attemptTimeoutMs": int(attempt_timeout * 1000)}
        return self.do("connect", nodes=nodes, token=token, **times, **options)

    def append(self, number=1, **arguments):
        return self.do("append", number=str(number), **arguments)

    def append_all(self, calls):
        return self.do("appendAll", calls=[{"key": key, "number": str(number)} for key, number in calls])

    def fill_and_look(self, calls):
        """Fills each purse with its number, or looks into it if that is None."""
        steps = [{"key": key} | ({} if number is None else {"number": str(number)}) for key, number in calls]
        return self.do("fillAndLook", calls=steps)


def command(language):
    if language == "java":
        classes = f"{BUILT}/java:{output(ROOT / 'bin/build')}/*"
        return [output(ROOT / "bin/find-jdk") + "/bin/java", "-Xmx512m", "-cp", classes, "Driver"]
    if language == "typescript":
        return ["node", BUILT / "typescript/dist/driver.js"]
    return [sys.executable, ROOT / "clients/tests/driver.py"]


@contextmanager
def start(language):
    environment = os.environ | {"PYTHONPATH": str(BUILT / "python")}
    with running(command(language), stdin=PIPE, stdout=PIPE, text=True, env=environment) as process:
        yield Driver(language, process)
