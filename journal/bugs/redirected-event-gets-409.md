# A delivered event's repeat gets 409 after a deploy that redirects it

**Found by** an independent tester. 0.4.0 answers 200, and credits twice.

**How it showed.** A deploy changed only where a webhook's function sends events. A repeat of a delivered event then got 409, with no second effect.

**Cause.** One build may not give an id two meanings, and a build is known by its manifest. A change within a function leaves that the same.

**Fix.** Answering 200 always would hide two different events that share an id. So a build is [also known by its code and settings](../declared-webhooks.md#telling-builds-apart).

**Test.** The check of this name.
