"""An operator's steps on a Kafka sink, as docs/kafka.md gives them."""

import re
import time
from harness import need, until
from operating import kill_all, restore, run


def tell(kafka, name, method, path, body=None):
    done = until(lambda: kafka.ask(method, f"/connectors/{name}/{path}", body)[0] // 100 == 2, 30, 0.5)
    need(done, f"Connect refused {path}")


def committed(kafka, name):
    return sum(each["offset"]["kafka_offset"] for each in kafka.offsets(name) or [])


def set_offset(kafka, name, offset):
    place = {"partition": {"kafka_topic": name, "kafka_partition": 0}, "offset": {"kafka_offset": offset}}
    tell(kafka, name, "PUT", "stop")
    tell(kafka, name, "PATCH", "offsets", {"offsets": [place]})
    tell(kafka, name, "PUT", "resume")


def change(kafka, name, settings):
    tell(kafka, name, "PUT", "pause")
    time.sleep(3)
    tell(kafka, name, "PUT", "stop")
    time.sleep(1)
    kafka.configure(name, kafka.ask("GET", f"/connectors/{name}/config")[1] | settings)
    tell(kafka, name, "PUT", "resume")
    kafka.allow_change(name)


def safe_offset(kafka, name):
    """What the failed task's status calls safe for the only partition, or None if it asks for no rewind."""
    said = re.search(rf"are safe: \{{(?:{name}-0=(\d+))?", str(kafka.failure(name)))
    return said and int(said[1] or 0)


def restart_and_rewind(kafka, name):
    """The three steps after a loss. Gives the offset that was set, or None if the task asked for none."""
    need(until(lambda: kafka.failure(name), 30), "the sink did not stop at the loss")
    tell(kafka, name, "POST", "tasks/0/restart")
    until(lambda: safe_offset(kafka, name) is not None, 10)
    offset = safe_offset(kafka, name)
    if offset is not None:
        set_offset(kafka, name, offset)
    return offset


def lasting_token(c, *scopes):
    return run(c, "token", "add", "sink", *scopes, "inspect").split()[-1]


def restore_with_token(c, backup, token):
    """Restores the cluster, and lets the sink keep its token, as docs/restore.md allows."""
    lines = [line for line in open(c.dir + "/n1/client.tokens") if token in line]
    kill_all(c)
    need(restore(c, "--from", backup)[0] == 0, "the restore failed")
    for i in range(c.n):
        with open(f"{c.dir}/n{i + 1}/client.tokens", "a") as file:
            file.writelines(lines)
    c.start_all()
