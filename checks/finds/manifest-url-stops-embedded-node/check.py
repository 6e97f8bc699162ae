"""An application with no index embeds a node. Its jar's manifest has `Class-Path: file:conf/`, which the JVM accepts.
The node must start, as on 0.4.0. With CONTROL=1 the entry is `conf/`."""
import os
import subprocess
import zipfile
from harness import BASE, CONTROL, JDK, LIB, TMP, javac, verdict
from operating import QUICK_JVM

classes, entry = javac("Counters.java"), "conf/" if CONTROL else "file:conf/"
os.mkdir(TMP + "/conf")
with zipfile.ZipFile(TMP + "/app.jar", "w") as jar:
    jar.writestr("META-INF/MANIFEST.MF", f"Manifest-Version: 1.0\nClass-Path: {entry}\n\n")
    for name in os.listdir(classes):
        jar.write(f"{classes}/{name}", name)
command = [JDK + "/bin/java", *QUICK_JVM, "-Xmx512m", "-cp", f"app.jar:{LIB}/*", "Counters", str(BASE)]
node = subprocess.run(command, cwd=TMP, capture_output=True, text=True, timeout=90)
print(node.stderr[-2000:])
verdict(node.returncode == 0, f"the application exited with {node.returncode}")
