# An object type's feed omits states in silence after `addToFeed` was rolled back

**Found by** an independent tester, on real nodes.

**Harm.** A wrong answer that lasts. An entry with no `state` means that the state did not change, so a follower keeps a stale copy, and gets no 410.

**Promise.** `docs/finding.md`: `addToFeed` "adds the new `state` to each entry that changed it", and a cursor "gets 410 rather than leave a gap". A saga's feed does give 410 here: "a build that leaves these outcomes out of the feed has run since this cursor".

**Trigger.** The deploy that brought `app.addToFeed("wallet")` is rolled back, a wallet changes, and the deploy is made again. `skald upgrade` accepts both. The follower may read during the rollback or after it.

**Seen.** The wallet had 600 and the follower's copy 500, in 2 runs of 2. The entries of a deposit of 100 and of one of 0 had the same fields. With both deposits after the second deploy, the copy was right (one run).

**Cause,** read. `Turns` seals the state only if the leader's build has the type in its feed, and `ObjectReader.describeChange` gives an entry with none as it is. Objects have nothing like `OutcomeFeed.Since`.

**Siblings,** read. The Kafka source and `skald follow` pass such entries on. A follower that begins during the first roll meets them too: the manual says to wait for the deploy's end only of a saga's feed. So does one that begins with `from=` before that deploy.

**Test.** `checks/finds/feed-omits-states-after-rollback`.

**Open.**
