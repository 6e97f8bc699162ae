"""The scenarios. A job is a function of the nemesis, and a scenario's jobs run at the same time."""
import time
from dataclasses import dataclass, field

PROCESS = ["kill", "pause", "term", "stutter", "empty_disk", "old_disk"]
MANY_PROCESSES = ["kill_two", "kill_all", "pause_two"]
NETWORK = ["isolate", "isolate_reset", "deaf", "mute", "undialable", "pair", "slow", "lossy", "narrow"]
WIDE_NETWORK = ["halves", "bridge", "random_links", "flap"]
SINGLE = [fault for fault in PROCESS + NETWORK if fault != "stutter"]
SNAPSHOTS = {"loops": 2, "retainedLog": "1MiB"}  # Laggards soon need a snapshot.
CHURNING = SNAPSHOTS | {"eraseWithin": "4s", "directReads": "true"}  # Files are rewritten all the time, so caches miss.
MOVING = {"loops": 1, "retainedLog": "4MiB", "rebuildAfter": "8s"}


@dataclass
class Plan:
    nodes: int
    jobs: list
    settings: dict = field(default_factory=lambda: {"loops": 2})
    rate: int = 400  # Jobs a second from load.py, besides its 200 probes. A job is 1 to 10 requests.
    typed_rate: int = 900
    mix: dict = field(default_factory=lambda: dict(append=14, read=12, fan=8, batch=5, call=7, timer=8, temp=7, box=27, saga=12, nag=0.3))
    newer_rate: int = 0  # Jobs a second from newer.py: trees of sagas, indexed objects and the clients' batches.
    operator: bool = False  # Runs operate.py: retries, resolutions, purges and handlers that hang.
    retention: int = 86_400
    bugs: str = "none"  # Or "planted", or "slow" for handlers that get moved off the loop.
    cold: bool = False  # Most work goes to 2,500 large objects, and every read of a file takes a millisecond.
    one_fault_at_a_time: bool = False  # Then the promise of a new leader within 2 s is checked.
    most_ahead: int = 0  # If set, no turn's time may be more seconds ahead. It allows for a second, and for slow links.
    must_break: tuple = ()
    archive: bool = False  # Keeps the continuous archive in SeaweedFS, and restores three seconds from it.
    routers: int = 0
    replicas: int = 3
    regions: str = ""  # Each node's zone. Leaders are at home in a, or else b, which is 5 ms away. c is 70 ms from both.


def lasts(seconds):
    return lambda nemesis: time.sleep(seconds)


def loop(faults, rest):
    return lambda nemesis: nemesis.in_turn(faults, rest)


def script(*steps, rest=2):
    def job(nemesis):
        for step in steps:
            getattr(nemesis, step)()
            time.sleep(rest)
    return job


def at_routers(job):
    return lambda nemesis: job(nemesis.at_routers())


ROUTERS_NETWORK = [fault for fault in NETWORK if fault != "pair"] + ["from_some", "targets_apart"]
PARTS = ["lost_store", "lost_store_running", "lost_store_all_crash", "lost_stores", "lost_log", "lost_log_all_crash", "lost_map_and_store",
         "old_stores", "old_log", "damaged_store", "folder_away", "empty_disk", "old_disk"]
LIGHT = ["pause", "isolate", "pair", "mute", "kill"]
TWO_FAULTS = ["two_disks", "two_old_disks", "death_beside_restart", "death_beside_stall", "kill_two", "pause_two"]
SCENARIOS = {
    "fivesingle5": Plan(5, [lambda nemesis: nemesis.one_at_a_time(TWO_FAULTS)], {"loops": 1}, 100, 100, one_fault_at_a_time=True, replicas=5),
    "fivechaos7": Plan(7, [lasts(100), loop(TWO_FAULTS + ["stay_dead", "stay_dead"], (2, 6)), loop(NETWORK + WIDE_NETWORK, (3, 8)),
                           loop(["quick_split", "drain", "wrong_clock"], (2, 5))], MOVING | {"shardsPerNode": 0}, 80, 60, replicas=5),
    "fiveregions5": Plan(5, [lambda nemesis: nemesis.one_at_a_time(["switch_home", "home_cut_off"])], {"loops": 1}, 20, 10,
                         one_fault_at_a_time=True, replicas=5, regions="ababc"),
    "fiveresize5": Plan(5, [script("five_copies", "deploy", "resized", "three_copies", "kill", "resized"), loop(["kill", "pause"], (25, 35)),
                            loop(["quick_split"], (15, 25))], MOVING, 80, 60),
    "power4": Plan(4, [lasts(140), loop(["power_cut", "power_cut_one", "lost_store", "power_cut_one", "lost_log", "stay_dead"], (7, 13)), loop(["drain", "quick_split"], (1, 4))],
                   MOVING | {"retainedLog": "1MiB"}, 80, 60),
    "power3": Plan(3, [lasts(140), loop(["power_cut", "power_cut", "power_cut_one", "lost_store", "power_cut", "lost_log"], (7, 13)), loop(["quick_split"], (5, 12))],
                   {"loops": 1, "retainedLog": "1MiB"}, 100, 80),
    "parts3": Plan(3, [lasts(130), loop(PARTS, (1, 3)), loop(LIGHT, (8, 14)), loop(["quick_split"], (10, 16))], {"loops": 1, "retainedLog": "1MiB"}, 150, 150),
    "wholelog3": Plan(3, [lasts(130), loop(PARTS[:4] + ["damaged_store", "old_stores", "lost_map_and_store"], (1, 3)), loop(LIGHT, (8, 14)), loop(["quick_split"], (6, 10))], {"loops": 1}, 150, 150),
    "parts4": Plan(4, [lasts(130), loop(PARTS, (1, 3)), loop(LIGHT + ["stay_dead"], (10, 16)), loop(["drain", "quick_split"], (2, 5))], MOVING | {"retainedLog": "1MiB"}, 120, 100),
    "wholelog4": Plan(4, [lasts(130), loop(PARTS[:4] + ["damaged_store", "old_stores", "lost_map_and_store"], (1, 3)), loop(LIGHT, (10, 16)), loop(["drain", "quick_split"], (2, 5))], {"loops": 1, "rebuildAfter": "8s"}, 120, 100),
    "growparts3": Plan(3, [script("split", "add_node", "split", "drain", "add_node", "remove_node", "split", "remove_node", rest=4),
                           loop(PROCESS + PARTS, (5, 9)), loop(NETWORK, (10, 16))], MOVING, 120, 100),
    "single3": Plan(3, [lambda nemesis: nemesis.one_at_a_time(SINGLE)], one_fault_at_a_time=True),
    "chaos3": Plan(3, [lasts(100), loop(PROCESS * 2 + MANY_PROCESSES, (2, 7)), loop(NETWORK + WIDE_NETWORK, (1, 6)),
                       loop(["split"], (4, 8)), loop(["service_down"], (25, 40))], SNAPSHOTS),
    "clock3": Plan(3, [lasts(80), loop(["wrong_clock", "two_clocks"], (0, 2)), loop(["pause", "stutter"], (8, 14)),
                       loop(NETWORK, (6, 12))], SNAPSHOTS),
    "setclock3": Plan(3, [lasts(100), loop(["clock_set_at_restart"], (1, 3))], {"loops": 1}, 120, 60, most_ahead=10),
    "expiry3": Plan(3, [lasts(70), loop(["wrong_clock"], (0, 2)), loop(PROCESS + ["isolate", "pair", "slow"], (5, 8)), loop(["split"], (4, 8))],
                    SNAPSHOTS, 100, 30, dict(reuse_key=2, reuse_id=2, read=2, timer=2, fan=1, call=1), retention=25),
    "flood3": Plan(3, [lasts(45), loop(PROCESS, (2, 5)), loop(NETWORK, (3, 6)), loop(["split"], (1, 3))], SNAPSHOTS, 1200, 9000),
    "newcalm3": Plan(3, [lasts(20)], rate=100, typed_rate=60, newer_rate=40),
    "newchaos3": Plan(3, [lasts(100), loop(PROCESS * 2 + MANY_PROCESSES, (3, 8)), loop(NETWORK + WIDE_NETWORK + ["shatter"], (3, 8)),
                          loop(["quick_split"], (4, 8)), loop(["service_down"], (25, 40))], SNAPSHOTS, 100, 60, newer_rate=40),
    "newsplits3": Plan(3, [lasts(80), loop(["kill", "pause", "term", "stutter", "mute", "pair", "old_disk", "isolate_reset", "wrong_clock", "slow_disk"], (3, 5)),
                           loop(["quick_split"], (0.5, 2))], SNAPSHOTS, 80, 60, newer_rate=30, bugs="slow"),
    "newmoves4": Plan(4, [lasts(80), loop(["drain", "quick_split"], (0, 1)), loop(PROCESS + ["stay_dead", "mute", "pair", "shatter"], (3, 5))],
                      MOVING, 80, 60, newer_rate=30),
    "newpower3": Plan(3, [lasts(80), loop(["power_cut", "power_cut_one", "lost_store", "power_cut", "shatter"], (7, 13)), loop(["quick_split"], (5, 12))],
                      {"loops": 1, "retainedLog": "1MiB"}, 80, 60, newer_rate=30),
    "opcalm3": Plan(3, [lasts(35), loop(["service_down"], (8, 10))], rate=60, typed_rate=30, newer_rate=20, operator=True),
    "opchaos3": Plan(3, [lasts(80), loop(PROCESS + NETWORK + ["pause_all", "shatter"], (4, 8)), loop(["quick_split"], (5, 10)),
                         loop(["service_down", "pause_handler", "lead_nothing", "backup"], (2, 5))], SNAPSHOTS, 60, 30, newer_rate=20, bugs="slow", operator=True),
    "opsplits3": Plan(3, [lasts(70), loop(["quick_split"], (1, 4)), loop(["backup"], (1, 3)), loop(["service_down", "pause_handler", "lead_nothing"], (2, 5))],
                      {"loops": 1}, 60, 30, newer_rate=20, bugs="slow", operator=True),
    "opmoves4": Plan(4, [lasts(80), loop(["drain", "quick_split", "lead_nothing"], (0, 2)), loop(LIGHT + ["term"], (6, 10)),
                         loop(["service_down", "pause_handler", "backup"], (2, 5))], MOVING, 60, 30, newer_rate=20, operator=True),
    "opdeploys3": Plan(3, [script("deploy", "deploy", "deploy"), loop(["pair", "mute", "stutter"], (12, 18)), loop(["quick_split"], (6, 12)),
                           loop(["service_down", "pause_handler", "backup"], (3, 6))], {"loops": 1}, 60, 30, newer_rate=20, operator=True),
    "archive3": Plan(3, [lasts(70), loop(PROCESS, (4, 8)), loop(NETWORK, (4, 8)), loop(["quick_split"], (6, 12))], {"loops": 1}, 120, 60, archive=True),
    "fivearchive6": Plan(6, [lasts(70), loop(TWO_FAULTS, (6, 10)), at_routers(loop(LIGHT, (6, 10))), loop(["quick_split"], (8, 14))],
                         {"loops": 1}, 80, 40, archive=True, routers=2, replicas=5),
    "outages3": Plan(3, [script(*["shatter", "pause_two", "kill_two", "pause_all"] * 2, rest=6)], rate=150, typed_rate=60),
    "stepped3": Plan(3, [script("step_clocks", rest=65)]),
    "calm3": Plan(3, [lasts(20)]),
    "slow3": Plan(3, [lasts(70), loop(PROCESS + ["death_and_restart"], (3, 7)), loop(NETWORK + ["flap"], (2, 6)), loop(["split"], (8, 14)),
                      loop(["slow_disk"], (5, 10))], SNAPSHOTS, 300, 400, bugs="slow"),
    "cold3": Plan(3, [lasts(80), loop(["kill", "pause", "term", "death_and_restart", "empty_disk"], (4, 8)), loop(["slow_disk", "slow_disks"], (2, 6)),
                      loop(["pair", "mute", "deaf"], (6, 12)), loop(["split"], (15, 25))], CHURNING, 250, 200, cold=True),
    # One fault follows another, so that shards mostly serve, and many split.
    "splits3": Plan(3, [lasts(80), loop(["kill", "pause", "term", "stutter", "mute", "deaf", "pair", "slow", "isolate_reset", "slow_disk"], (4, 6)),
                        loop(["quick_split"], (0.5, 2))], SNAPSHOTS, 300, 400, bugs="slow"),
    "coldsplits3": Plan(3, [lasts(80), loop(["kill", "pause", "term", "death_and_restart", "old_disk", "mute", "pair", "slow_disk", "wrong_clock"], (5, 7)),
                            loop(["quick_split"], (6, 10))], CHURNING, 200, 150, cold=True),
    "farclock3": Plan(3, [lasts(70), loop(["far_clock"], (0, 1)), loop(["quick_split"], (3, 6))], SNAPSHOTS, 150, 30,
                      dict(reuse_key=1, reuse_id=1, read=2, timer=4, fan=1, call=2, temp=2), retention=25),
    "moves4": Plan(4, [lasts(70), loop(["drain", "quick_split"], (0, 1)), loop(["kill", "pause", "term", "stay_dead", "mute", "pair", "slow_disk", "wrong_clock"], (4, 6))],
                   MOVING, 250, 300, bugs="slow"),
    "relay5": Plan(5, [lasts(70), loop(["long_pair"], (0, 1)), loop(["pause", "stutter", "kill", "term"], (3, 7)), loop(["slow_disk"], (3, 8)),
                       loop(["wrong_clock"], (3, 8))], {"loops": 1}, 250, 300, bugs="slow"),
    "erase3": Plan(3, [lasts(80), loop(["wrong_clock"], (0, 2)), loop(PROCESS + ["isolate", "pair", "slow"], (5, 8)), loop(["split"], (8, 14)),
                       loop(["slow_disk"], (3, 8))], CHURNING, 100, 30, dict(reuse_key=2, reuse_id=2, read=2, timer=2, fan=1, call=1, temp=2),
                   retention=25, bugs="slow"),
    "grow3": Plan(3, [script("split", "add_node", "add_node", "split", "drain", "remove_node", "add_node", "remove_node",
                             "rolling_restart", rest=4),
                      loop(PROCESS, (15, 25)), loop(NETWORK + WIDE_NETWORK, (12, 20))], MOVING),  # A restart waits for calm.
    "chaos5": Plan(5, [lasts(100), loop(PROCESS + MANY_PROCESSES + ["stay_dead"], (2, 6)), loop(NETWORK + WIDE_NETWORK * 2, (1, 5)),
                       loop(["split", "drain", "split"], (1, 3))], MOVING),
    "churn5": Plan(5, [script(*["add_node", "split", "remove_node"] * 3), loop(PROCESS + ["stay_dead"], (2, 5)),
                       loop(NETWORK + WIDE_NETWORK, (2, 5))], MOVING),
    "single13": Plan(13, [lambda nemesis: nemesis.one_at_a_time(SINGLE + ["row_and_column"])],
                     {"loops": 1}, 200, 300, one_fault_at_a_time=True),
    # It grows into a grid, and shrinks out of it again.
    "grid12": Plan(12, [script("add_node", "add_node", "split", "drain", "split", "remove_node", "remove_node", rest=10),
                        loop(PROCESS + ["stay_dead", "kill_two"], (2, 6)),
                        loop(NETWORK + WIDE_NETWORK + ["row_and_column"], (2, 6))], MOVING, 200, 300),
    "chaos16": Plan(16, [lasts(100), loop(PROCESS + ["stay_dead", "kill_two", "pause_two"], (1, 5)),
                         loop(NETWORK + WIDE_NETWORK * 2 + ["row_and_column"], (1, 4)), loop(["split", "drain"], (3, 6))],
                    MOVING | {"shardsPerNode": 0}, 200, 300),
    "routersingle6": Plan(6, [at_routers(lambda nemesis: nemesis.one_at_a_time(["kill", "pause", "term", "empty_disk", *ROUTERS_NETWORK]))],
                          {"loops": 1}, 150, 200, one_fault_at_a_time=True, routers=3),
    "routerchaos6": Plan(6, [lasts(90), at_routers(loop(["kill", "pause", "term", "stutter", "kill_two", "kill_all", "pause_all"], (2, 6))),
                             at_routers(loop(ROUTERS_NETWORK + ["flap", "random_links"], (2, 6))), loop(PROCESS, (6, 12)), loop(["quick_split"], (5, 10))],
                         {"loops": 1}, 120, 120, newer_rate=15, routers=3),
    # It gets its first routers under load, and loses its last.
    "routerchurn5": Plan(5, [at_routers(script("add_router", "add_router", "drain", "rolling_restart", "remove_node", "add_router", "remove_node", "remove_node", rest=4)),
                             loop(LIGHT, (12, 20)), loop(["quick_split", "backup"], (8, 14))], MOVING, 120, 120),
    # These two pass only if the checker objects.
    "planted": Plan(3, [script("kill")], bugs="planted", newer_rate=30, must_break=(
        "2 a tree is all applied or all undone", "5 no round is early", "5 no deadline is early after a wait or a round", "5 no step's limit or wait is cut short",
        "2 all applied or all undone", "2 money is conserved", "2 a saga's outcome reaches its starter once",
        "3 a call keeps one key", "4 messages arrive once, in send order", "5 never early", "5 only the current schedule fires",
        "6 lists are linearizable", "6 registers are linearizable", "deletion leaves nothing")),
    "amnesia": Plan(3, [script("all_disks_old")], must_break=(
        "1 acknowledged writes are kept", "1 acknowledged sagas are kept", "6 reads show a prefix of the final list",
        "a call is made only once its intent is saved")),
}
