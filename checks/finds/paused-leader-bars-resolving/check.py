"""A step's blocking code is about to charge when its leader is paused. The next leader's attempts fail, and the call is listed.
`resolve --not-applied` must be refused while that node is silent, and while the code runs after it resumes, since it may still charge."""
import signal
import threading
import time
from harness import BASE, Cluster, javac, need, verdict
from restoring import Provider

provider, waiting, go_on = Provider(), threading.Event(), threading.Event()


def hold_the_first(path, key, body):
    if path == "/health":
        return 200, {}
    if waiting.is_set():
        return 500, {}
    waiting.set()
    go_on.wait()


provider.before = hold_the_first
source = "../hand-over-leaves-blocking-work/Shop.java"
c = Cluster("Shop", javac(source), options=["--app", f"pay=http://127.0.0.1:{BASE}/", "--shards", 1])
c.saga("order/17", {"blocking": True})
need(waiting.wait(10), "the charge did not begin")
leader = int(c.ask("GET", "/v1/admin/locate/order/17")[1]["leader"][1:]) - 1
other = (leader + 1) % 3
c.procs[leader].send_signal(signal.SIGSTOP)
time.sleep(16)
key = c.once(other, "GET", "/v1/admin/stalled")[1]["stalled"][0]["call"]


def say_not_applied(node):
    answer = c.once(node, "POST", "/v1/admin/resolve/order/17/" + key, {"applied": False}, timeout=20)
    print(answer)
    return 200 if "--after-attempt" in str(answer[1]) else answer[0]  # That would say that the call has stopped.


answers = [say_not_applied(other)]
c.procs[leader].send_signal(signal.SIGCONT)
for _ in range(4):
    answers.append(say_not_applied(other))
    time.sleep(1)
verdict(200 not in answers, f"while the first attempt could still charge, resolve got {answers}")
