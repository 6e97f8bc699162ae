**Harm:** wrong answer. A command that was refused leaves a handler paused for part of the keys, through restarts and deploys.

**Promise:** `promises.md`: an attempt that gets 4xx changed no state. `http-api.md`: a pause is "on every shard", or gets "503 if it must be repeated".

**Trigger:** `skald pause` names a handler that only some nodes have, as when a new one misbehaves during its deploy. Plain use.

**Seen** by an independent tester, in 2 runs of 2: it exited with 1, with 404 "there is no handler" and `"outcomeUnknown": false`. After the deploy, 23 of 30 calls got 500. Given before the deploy, it got the same answer and had no effect.

**Cause:** `Pausing.answer` returns any one shard's `NOT_FOUND`, though the shards whose leaders have the handler have stored the pause (`Dispatcher.pause`).

**Siblings,** by reading: the same while a rollback removes the handler.
