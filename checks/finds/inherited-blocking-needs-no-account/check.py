"""A service names no account, and its action passes the attempt to a method that the client inherits from its superclass, which
calls `attempt.blocking`. Fails if `skald upgrade` takes that build. With CONTROL=1 the client's own class has the method."""

from harness import CONTROL, Cluster, build, need, skald, verdict

classes = build("Shop.java", 2 if CONTROL else 1)
c = Cluster("Shop", classes, nodes=1, env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"})
c.stop_all()
code, said = skald("upgrade", "--dir", c.dir, "--classpath", classes, env={"SKALD_JAVA_OPTS": "-XX:AOTMode=off"})
named = "withAccount" in said
need(code == 0 or named, said)
verdict(code != 0, f"skald upgrade exited with {code}, and {'asked' if named else 'did not ask'} for an account")
