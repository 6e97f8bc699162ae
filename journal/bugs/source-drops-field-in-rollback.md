# The feed gave states without a field that only another build had

An independent tester (a model) added `points` to a wallet, rolled that deploy back, made a deposit and deployed it again. Skald kept the points throughout.
But the Kafka source had read the deposit while the old build led, so the topic's last state lacked them for good. An old leader in an ordinary roll did the same.

**Cause.** The feed showed a state through the leading build's class, as a read does. A read can be repeated, but a follower gets each entry once.

**Fix.** A state's own fields that this build lacks are added as they are stored. If the unknown field lies deeper, the feed gives 429 until a build that
has it leads, as it does for a state of a later version. That object's turns wait for the same build.

| option | why not |
| --- | --- |
| Always wait | The old build keeps such a field at every write, so a rollback that stands would stop the feed for good. |
| 410 once the newer build returns | An ordinary roll would then make followers export again. |
| Mark the entry as partial | A follower that ignores the mark still keeps a wrong state. |

**Cost.** The old build can't know that the new one hides a field, and shows it. An object's feed needs the scope `journal`, which already shows messages'
bodies in their stored form.

**Left.** Fields that an `Unknown` component carries are still not shown.

**Test.** `FeedTest.aBuildThatLacksAStatesFieldStillGivesItToAFollower`.
