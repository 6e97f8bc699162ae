# Blocking code that ended the process did so for ever

It was a known issue. A handler that ends the process is put off, but an action's blocking code was not noted at all. Its continuations were, but under one fingerprint, so the first to return cleared a later one that was fatal.

**Fix.** All of an attempt's code after `run` is one piece of work, a `FatalWork.Sequel`. It is noted while any of it runs, checked before the attempt begins, and cleared only when an attempt has run to its end.
Sequels have 32 slots to themselves, and the latest to begin takes one, so that thousands of blocked calls can't crowd out the turns.

**Undone for blocking code,** since it [put off sound calls](restarts-put-off-sound-calls.md) and [hid fatal messages](blocking-calls-hide-fatal-messages.md). Continuations are still one piece of work.

**Cost.** A sound call that is blocked on the same node at two of its deaths waits 30 s there.

**Test.** `FatalWorkTest`.
