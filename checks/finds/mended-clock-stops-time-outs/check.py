"""A node restarts with its clock an hour fast while another is short of CPU, and the clock is set within seconds. Sales that
begin after that wait 1 s for a payment, and must then give their stock back. It is a race, so it tries up to twelve
restarts. CONTROL=1 leaves the clock right. It needs gcc."""
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from clocks import Clocked
from harness import CONTROL, javac, need, until, verdict

SALES = 200
c = Clocked("Holds", javac("Holds.java"), 3, ["--shards", 48])
c.start_all()


def still_waiting(name, seconds):
    for i in range(SALES):
        need(c.ask("PUT", f"/v1/sagas/sale/{name}{i}", {})[0] in (200, 202), "a sale did not start")

    def running():
        return [saga for saga in c.listing("running") if saga["id"].startswith(name)]

    until(lambda: not running(), seconds, 0.5)
    return len(running())


def stutter(process, until_true):
    """As on a busy host, it runs for 20 ms in every 70, until 2 s after that."""
    with ThreadPoolExecutor() as pool:
        over = pool.submit(lambda: (until(until_true, 30), time.sleep(2)))
        while not over.done():
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.05)
            process.send_signal(signal.SIGCONT)
            time.sleep(0.02)


for restart in range(1, 4 if CONTROL else 13):
    node = restart % 3
    c.kill(node)
    c.set_error(node, 0 if CONTROL else 3_600_000)
    c.start(node)
    stutter(c.procs[(node + 1) % 3], lambda: c.healthy(node, "/health/alive"))
    need(c.wait_healthy(), "the node did not come back")
    time.sleep(3)
    c.set_error(node, 0)
    time.sleep(3)
    if waiting := still_waiting(f"after{restart}-", 15):
        c.stop_all()
        c.start_all()
        later = still_waiting("later", 15)
        verdict(
            False,
            f"with every clock right, {waiting} of {SALES} new sales outlast their wait of 1 s by 14 s after restart"
            f" {restart}, and {later} more once all nodes have restarted; {c.state('stock/item')['held']} items stay held,"
            f" and {len(c.listing('stalled'))} sagas are listed",
        )
verdict(True, f"every sale timed out, after each of {restart} restarts")
