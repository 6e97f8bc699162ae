# The audit took a former leader's permit for a leak

**Found by** seed 440403035 on bd39e769, which failed `NOTHING_LEFT_BEHIND` with a row of `PERMITS`.

**Cause.** The shard's leader changed while attempts were in flight, and the next one finished their calls. All work had then ended, but one of the first node's attempts had yet to time out.
It rightly counted against the limit in flight, so that node renewed its lease. The renewals stopped 2 s after the audit, and the row went a second later.

**Fix.** The check was wrong. If it finds such a row, it first lets 15 s pass. The planted bug `lapsed-account-kept` shows that a row that stays is still caught.
