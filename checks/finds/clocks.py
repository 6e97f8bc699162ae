"""A cluster whose nodes' clocks can be set while they run. It needs gcc."""

import os
import re
import signal
import struct
import time
from datetime import UTC, datetime

from harness import TMP, Cluster, need, out
from operating import QUICK_JVM

out("gcc", "-shared", "-fPIC", "-o", TMP + "/clocks.so", os.path.dirname(__file__) + "/clocks.c", "-ldl")


class Clocked(Cluster):
    def __init__(self, main, classes, nodes, options, **more):
        super().__init__(main, classes, nodes, options, QUICK_JVM, start=False, **more)
        self.clocks, self.behind = [open(f"{TMP}/clocks{i}", "wb", buffering=0) for i in range(nodes)], [0] * nodes
        for file in self.clocks:
            file.write(bytes(16))

    def start(self, i, classes=None):
        os.environ.update(LD_PRELOAD=TMP + "/clocks.so", CLOCKS=self.clocks[i].name)
        super().start(i, classes)
        del os.environ["LD_PRELOAD"]

    def set_error(self, i, millis):
        os.pwrite(self.clocks[i].fileno(), struct.pack("l", millis + self.behind[i]), 0)

    def suspend(self, i, millis):
        """Stops the node and both its clocks. The wall clock stays behind until it is set."""
        self.procs[i].send_signal(signal.SIGSTOP)
        time.sleep(millis / 1000 + 0.02)
        self.behind[i] += millis
        os.pwrite(self.clocks[i].fileno(), struct.pack("l", self.behind[i]), 8)
        self.procs[i].send_signal(signal.SIGCONT)

    def gauge(self, name):
        """The greatest that any live node gives."""
        texts = "\n".join(self.once(i, "GET", "/metrics", raw=True)[1] for i in self.alive())
        return max(map(float, re.findall(rf"^{name}\S* (\S+)", texts, re.M)), default=0)

    def restorable(self):
        return self.gauge("skald_archive_restorable_seconds")

    def deposit(self, wallet):
        need(self.call(f"wallet/{wallet}/deposit", {"amount": 1})[0] == 200, "a write failed")
        return time.time()


def archiving(bucket, every):
    settings = {"to": bucket[0], "endpoint": bucket[2], "every": every, "continuous": "true"}
    return [f"--set=backup.{key}={value}" for key, value in settings.items()]


def instant(seconds):
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
