"""A cluster of 0.6.0 with a secret under [app] is backed up by this release's command. No file may show the secret. Both
releases must restore the backup, and neither may leave the secret out unasked. This release must also restore what 0.5.0's
command saves of a cluster of 0.4.0, whose list has another form."""

import pathlib
from harness import BASE, CHECKOUT, TMP, Cluster, need, skald, verdict
from operating import QUICK_JVM, release
from restoring import compiled_for

SECRET, KEY = "made-up-provider-secret-7f3a", ["--settings-key", TMP + "/settings.key"]
old, folder, given = release("0.6.0"), pathlib.Path(TMP, "backups"), ["--app", "secret=" + SECRET]
c = Cluster("Till", compiled_for(old, "../Till.java", 1), nodes=1, options=given, jvm=QUICK_JVM, checkout=old)


def restore(name, checkout, *options):
    code, said = skald(
        "restore", "--from", folder, "--dir", f"{TMP}/{name}", "--port", BASE, *options, checkout=checkout
    )
    print(said)
    return (
        "refused" if code else "whole" if SECRET in pathlib.Path(TMP, name, "n1/node.toml").read_text() else "partial"
    )


code, said = skald("backup", "--to", folder, "--dir", c.dir, *KEY)
need(code == 0, said)
c.stop_all()
showing = [file for file in folder.rglob("*") if file.is_file() and SECRET.encode() in file.read_bytes()]
ends = [restore("a", CHECKOUT, *KEY), restore("b", old, *KEY), restore("c", old)]

oldest, folder = release("0.4.0"), pathlib.Path(TMP, "older-backups")
c = Cluster("Till", compiled_for(oldest, "../Till.java", 1), nodes=1, options=given, jvm=QUICK_JVM, checkout=oldest)
code, said = skald("backup", "--to", folder, "--dir", c.dir, *KEY, checkout=release("0.5.0"))
need(code == 0, said)
c.stop_all()
ends.append(restore("d", CHECKOUT, *KEY))
right = not showing and ends == ["whole", "whole", "refused", "whole"]
verdict(right, f"{len(showing)} file(s) show the secret; restores: {ends}")
