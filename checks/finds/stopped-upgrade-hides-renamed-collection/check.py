"""Stores a voucher in a collection, stops the cluster, and gives `skald upgrade` a build that renames the collection.
Fails if the build is taken, and the wallet then answers that it has nothing. With CONTROL=1 the cluster runs during the
upgrade."""

import atexit
import os

from harness import BASE, CONTROL, TMP, build, need, skald, verdict

os.environ["SKALD_JAVA_OPTS"] = "-XX:AOTMode=off -XX:TieredStopAtLevel=1"
folder = TMP + "/cluster"
atexit.register(skald, "down", "--dir", folder)


def run(*args):
    code, said = skald(*args, "--dir", folder)
    need(code == 0, said)
    return said


small = ["--port", BASE, "--memory", "768MiB", "--loops", 1, "--shards", 3]
run("up", *small, "--main", "Bank", "--classpath", build("Bank.java", 1))
run("call", "wallet/ada", "give", '{"cents": 500}')
if not CONTROL:
    run("down")
upgraded, said = skald("upgrade", "--classpath", build("Bank.java", 2), "--dir", folder)
print(said)
skald("up", "--dir", folder)
code, worth = skald("call", "wallet/ada", "worth", "{}", "--dir", folder)
verdict(code != 0 or worth == "500", f"the upgrade exited with {upgraded}, and vouchers of 500 cents are worth {worth}")
