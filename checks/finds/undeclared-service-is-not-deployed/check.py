"""A build declares no key lifetime, so its calls in doubt would stall. `skald upgrade` must refuse that with the mend, whether the
cluster runs or is stopped, and so must `skald node`, which containers run. OLD may name a built 0.6.0."""

import os
from harness import CHECKOUT, Cluster, skald, verdict
from operating import kill_all, release
from restoring import compiled_for

old = os.environ.get("OLD") or release("0.6.0")
c = Cluster("Shop", compiled_for(old, "Shop.java", 2), nodes=1, checkout=old)
undeclared, declared = (compiled_for(CHECKOUT, "Shop.java", build) for build in (1, 2))


def upgrade(classes, *options):
    code, said = skald("upgrade", "--dir", c.dir, "--classpath", classes, *options)
    print(said)
    return code == 0, "withKeyLifetime" in said


ends = [upgrade(undeclared), upgrade(declared)]
kill_all(c)
code, said = skald("node", "--classpath", undeclared, "--main", "Shop", f"{c.dir}/n1/node.toml")
ends += [(code == 0, "withKeyLifetime" in said), upgrade(undeclared), upgrade(declared), upgrade(undeclared, "--force")]
refused, taken = (False, True), (True, False)
verdict(ends == [refused, taken, refused, refused, taken, taken], f"the upgrades gave {ends}")
