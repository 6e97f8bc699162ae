# What a deploy can't know

These faults of deploys were looked at again for 0.7.0, and stay. Each needs something that is gone, or that only the application's code knows. The options were weighed by reading, and none was built.
[An added result](bugs/added-result-reads-as-null.md) and [a field that only code can show](bugs/feed-misjudges-lacked-fields.md) have entries of their own.

## A migration that uses the clock or chance

A read migrates a state without saving it, so such a migration gives another value each time. This is a wrong answer, and `FirstValuesTest` expects it. The manual now asks for steady migrations, which is no fix.

| option | trouble |
| --- | --- |
| Save the result at the first read | A faulty migration could no longer be mended for any object that had been looked at, and an index looks at all of them. In a roll, a read would also take the object away from the older build. |
| Run it twice, and refuse if the results differ | A program that stamps `Instant.now()` works today, and all its old objects would stall. |
| Run it twice, and save only then | The most promising. Reads, queries, refused turns, collections and indexes would each need a write, some from other threads. It misses a date, which is the same in both runs. |

## A repeat in a migrated form

Once the first body is gone, only its hash is left, and [no migration runs backwards](request-digest.md). A purge must remove the body, so nothing more can be kept. The 410 is true, and the repeat has no effect.
We could guess the old value from the new one, field by field, and believe the guess if it has the hash and migrates to the repeat. That is sound, but it helps only a migration that renames, at the price of a second way to match requests.

## An index that gives 409 at a deploy

If an indexed field is read through a migration, any change to the class path may change its value. [Answering meanwhile](bugs/mended-migration-leaves-index-wrong.md) left out matches. Saving the migrated states would end the 409s, and has the first trouble in the table above.

The check `upgrade-takes-saga-index-away` rightly requires 409. Release 0.4.0 left a saga out of an index both when it did not match and when its input had gone. With no input, [nothing tells the two apart](no-gap-is-passed-over.md).

## A field that is filled in the deploy that adds it

The older build can't do that work, so it waits until its shard's node is upgraded. An outdated node could hand a shard over once work waits there. But steps go to all shards, so the first upgraded node would soon lead all that it has, which is three times its share.
A wait in which no deadline runs is better than that overload.

## Types that are checked at first use

Which commands a saga sends, and which `Keyed` a handler makes, are decided inside functions. To refuse every exposed command whose result can't be stored would refuse sound programs, since most only answer clients. Searching bytecode would miss a call through an interface.

## Leads that needed no change

- A published result that fails is left out of a running saga's status, and logged. That status claims no value for it, and the next read tries again.
- `wherePresent` keeps an empty list, as the manual now says.
- `DB1` and `db1` are two hosts to `init`, but it takes one name twice as well.
- A time that ends in `UTC` is refused, with the forms that are taken.
