"""measure.py CHECKOUT PATTERN SECONDS: times the matching paths on a new cluster of that build."""
import os
import subprocess
import sys

from harness import JDK, LIB, PROCS, Cluster, javac

JVM = ["-XX:-UseDynamicNumberOfCompilerThreads"]

classes = javac("Shop.java", "Driver.java", "Connection.java", "Usage.java")
cluster = Cluster("Shop", classes, memory="3GiB", jvm=JVM)
urls = ",".join(node["http"] for node in cluster.file["nodes"])
pids = ",".join(str(node.pid) for node in cluster.procs.values())
java = [JDK + "/bin/java", *JVM, "-XX:+UseParallelGC", "-Xms1g", "-Xmx1g", "-cp", f"{classes}:{LIB}/*"]
env = {**os.environ, "SKALD_TOKEN": cluster.file["adminToken"]}
PROCS.append(subprocess.Popen([*java, "Driver", urls, pids, *sys.argv[2:]], env=env))
sys.exit(PROCS[-1].wait())
