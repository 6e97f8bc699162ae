# A fast clock lengthened a watch token

**Found** by an independent tester. A node whose clock was a day fast issued a token for 2 s, which every node took for a day.

**Cause.** The issuer dated it by its own clock, and each receiver judged it by its own.

**Fix.** Both ask the key's shard for its time (`Request.Time`, from format 7). A token counts from the shard's floor and ends by its ceiling, and a stream counts on by the monotonic clock. Issuing a token and opening a watch with one each cost a read, and get 429 while the shard's time is in doubt.
Refusing a token that is dated in the future needs no request, but that token would work a day later, and a slow clock would still take expired ones. Tokens of 0.6.0 keep their dates.

**Test.** `WatchRoutesTest.itsLifeIsCountedByItsShardsTime`, and the check of this name, which failed before.
