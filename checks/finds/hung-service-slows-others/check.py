"""For 40 s, a sound service is sent 40 mails of 40 KB a second, and takes half a second over each. Another service is
sent 30 documents of 900 KB, and stops answering. It fails if the mails fall over 5 s behind.
With CONTROL=1 both services answer."""
import time
from harness import BASE, CONTROL, Cluster, Offer, javac, serve, verdict
from operating import errors

RATE, mailed = 40, set()


def answer(path, key, body):
    if path == "/mail":
        mailed.add(key)
    time.sleep(0.5 if path == "/mail" or CONTROL else 12)
    return 200, {}


serve(answer)
c = Cluster("Office", javac("Office.java"), nodes=1, options=["--shards", 8], jvm=[f"-Durl=http://127.0.0.1:{BASE}"])
mails = Offer(RATE, lambda i: c.call(f"desk/m{i}/write", {})[0] == 200, threads=16)
documents = Offer(10, lambda i: i < 30 and c.call(f"desk/d{i}/file", {}), threads=4)
behind = []
for _ in range(8):
    time.sleep(5)
    behind.append(sum(accepted for _, _, accepted in mails.rows) - len(mailed))
mails.stop(wait=False)
documents.stop(wait=False)
if not c.alive():
    verdict(False, f"the node halted, with {behind} mails waiting: {errors(c)[-1:]}")
verdict(max(behind) < 5 * RATE, f"{len(mailed)} of {len(mails.rows)} mails were sent; waiting every 5 s: {behind}")
