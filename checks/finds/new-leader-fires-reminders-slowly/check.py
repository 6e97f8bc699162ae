"""Three bursts of 300,000 reminders fall due on an otherwise idle cluster. The first warms the code, and the second is the yardstick.
As the third falls due, every shard is handed to another node. CONTROL=1 leaves the hand-overs out."""
import glob
import re
import time
from concurrent.futures import ThreadPoolExecutor
from harness import BASE, CONTROL, Cluster, need, until, verdict

COUNT = 300_000
c = Cluster(
    options=["--provider", f"http://127.0.0.1:{BASE}", "--set", "shardsPerNode=0", "--set", "retainedLog=64MiB"],
    memory="1536MiB",
)


def fired():
    pages = (c.once(i, "GET", "/metrics", raw=True, timeout=30)[1] for i in range(3))
    return sum(
        float(n) for page in pages for n in re.findall(r"^skald_shard_schedules_fired_total\S* (\S+)", page, re.M)
    )


def loop_seconds():
    ticks = 0
    for stat in (f for p in c.procs.values() for f in glob.glob(f"/proc/{p.pid}/task/*/stat")):
        try:
            name, rest = open(stat).read().rsplit(")", 1)
            ticks += sum(map(int, rest.split()[11:13])) if "(skald-loop" in name else 0
        except OSError:
            pass
    return ticks / 100


def burst(name, lead_time, hand_over=False):
    due, before = time.time() + lead_time, fired()

    def send(first):
        body = {"id": "a", "at": int(due * 1000)}
        calls = [
            {"type": "customer", "key": f"{name}{i}", "handler": "remind", "body": body}
            for i in range(first, first + 1000)
        ]
        while calls:
            status, answers = c.ask("POST", "/v1/batch", calls)
            need(status == 200, f"a batch got {status}")
            calls = [call for call, answer in zip(calls, answers) if answer["status"] != 200]
            time.sleep(0.1 if calls else 0)

    list(ThreadPoolExecutor(4).map(send, range(0, COUNT, 1000)))
    need(name == "warm" or time.time() < due - 2, "setting the reminders took too long")
    time.sleep(max(0, due - time.time() - 0.6))
    cpu = loop_seconds()
    if hand_over:  # n2 and n3 give their shards to n1.
        for node in ("n2", "n3"):
            need(c.ask("POST", f"/v1/admin/nodes/{node}/lead-nothing")[0] == 200, "lead-nothing was refused")
    need(until(lambda: fired() >= before + COUNT, 200, 0.5), "they did not all fire")
    cost = (loop_seconds() - cpu) / COUNT * 1e6
    print(f"{name}: all fired after {time.time() - due:.1f} s, for {cost:.0f} us of the loops' CPU each", flush=True)
    return cost


burst("warm", 15)
calm = burst("calm", 18)
last = burst("last", 18, not CONTROL)
verdict(last < 1.5 * calm, f"a reminder cost {last:.0f} us in the last burst, and {calm:.0f} us in the one before")
