"""A shop of 0.5.0 declares no key lifetime, so its calls in doubt would stall on this build. `skald upgrade` must refuse that with
the mend, whether the cluster runs or is stopped, and must say what a service with no account risks. OLD may name a built 0.5.0."""

import os
from harness import CHECKOUT, Cluster, skald, verdict
from operating import kill_all, release
from restoring import compiled_for

old = os.environ.get("OLD") or release("0.5.0")
c = Cluster("Shop", compiled_for(old, "Shop.java", 1), nodes=1, checkout=old)
undeclared, declared = (compiled_for(CHECKOUT, "Shop.java", build) for build in (1, 2))


def upgrade(classes, *options):
    code, said = skald("upgrade", "--dir", c.dir, "--classpath", classes, *options)
    print(said)
    return code == 0, [word for word in ("withKeyLifetime", "withAccount") if word in said]


ends = [upgrade(undeclared), upgrade(declared)]
kill_all(c)
ends += [upgrade(undeclared), upgrade(declared), upgrade(undeclared, "--force")]
refused = False, ["withKeyLifetime"]
verdict(ends == [refused, (True, ["withAccount"]), refused, (True, []), (True, [])], f"the upgrades gave {ends}")
