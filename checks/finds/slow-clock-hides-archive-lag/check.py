"""n1's clock is an hour slow, and the bucket goes down. Over a minute later, the console in Chromium must warn that the
restorable time is old. CONTROL=1 leaves the clock right. It needs gcc, and `weed` and `chromium` on the PATH."""

import json
import os
import subprocess
import time
from clocks import Clocked, archiving
from harness import BASE, CONTROL, PROCS, TMP, need, until, verdict
from seaweed import BUCKET, start_store

start_store()
store = PROCS[-1]
c = Clocked(None, None, 3, archiving(BUCKET, "30m"))
c.set_error(0, 0 if CONTROL else -3_600_000)
c.start_all()
need(until(lambda: c.restorable() > time.time() - 4, 90), "no archive")
store.kill()
options = f"--headless --no-sandbox --disable-gpu --disable-background-networking --user-data-dir={TMP}/browser"
command = f"exec chromium {options} --remote-debugging-pipe 3<&0 4>&1 >/dev/null 2>&1"
browser = subprocess.Popen(["sh", "-c", command], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
PROCS.append(browser)


def ask(method, session=None, **params):
    number = int.from_bytes(os.urandom(3))
    message = {"id": number, "method": method, "params": params} | ({"sessionId": session} if session else {})
    browser.stdin.write(json.dumps(message).encode() + b"\0")
    while True:
        answer = json.loads(b"".join(iter(lambda: browser.stdout.read(1).strip(b"\0"), b"")))
        if answer.get("id") == number:
            return answer.get("result", {})


def evaluate(script):
    return ask("Runtime.evaluate", page, expression=script, returnByValue=True).get("result", {}).get("value")


target = ask("Target.createTarget", url=f"http://127.0.0.1:{BASE + 20}/console/")["targetId"]
page = ask("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]
need(until(lambda: evaluate("!!document.getElementById('token')"), 30), "the console did not load")
evaluate(f"sessionStorage.setItem('skald.token', '{c.file['adminToken']}'); location.reload()")
need(until(lambda: time.time() - c.restorable() > 66, 90, 1), "the archive went on")
tile = evaluate(
    """[...document.querySelectorAll('.tile')].filter((tile) => tile.textContent.includes('Restorable'))
    .map((tile) => [tile.innerText, tile.outerHTML.includes('warn')])[0]"""
)
ask("Browser.close")
need(tile, "the console has no tile for the archive")
lag = time.time() - c.restorable()
verdict(
    tile[1], f"the archive is {lag:.0f} s behind, and the tile {'warns' if tile[1] else 'does not warn'}: {tile[0]}"
)
