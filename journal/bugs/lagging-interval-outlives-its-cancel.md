# A schedule that cancels a lagging interval is late by its lag

**Found by** an independent tester. It is still open.

**How it showed.** Auctions closed up to 32.5 s late behind an overloaded interval. On 0.4.0 they were 2.2 s late.

**Cause.** An occurrence waits for [every earlier one of its object](freeze-passes-quick-interval.md).

**Why it stays.** The auction's closing and [the rental's ending](ending-overtakes-late-bills.md) ask Skald for the same thing: to cancel an interval that has earlier occurrences left. One wants them dropped, and the other loses bills if they are. Only the program knows which, so Skald keeps the bills.

**What a program can do.** With a handler that skips occurrences over 2 s old, the same auctions closed 1.1 s late. So they did with one that cancels its interval and sets it again.

**Test.** The check of this name.
