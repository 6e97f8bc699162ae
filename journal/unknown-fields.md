# Work waits at a field that its build lacks

## The problem

An older build passed over the fields that a newer one had added to a message. If the newer build debited a price and a fee, the older one undid only the price.
The manual told users to declare a migration if that mattered, which bars every rollback.

## The rule

A message, an action, a signal, an input or a result is unreadable if it has a value in a field that this build lacks. Unreadable work already waits and is listed,
so the rule is one test in `ValueCodec.decode`. Only null is no value. A record with an `Unknown` component has declared that it can do without.

The comparison of builds now counts such a field too. So while two builds run, the older is `outdated`: it is handed no more shards, and waiting sagas don't time out.

## Options

| option | why not |
| --- | --- |
| Count zero, false and an empty string as no value | They are what an absent field is read as, unless it has `@Added`. The older build can't see that annotation, and `@Added("1") int quantity` may be 0 on purpose. |
| Count an empty collection as no value | Built first, so that an added list would not bar a rollback. But an empty list is not the absence of an `Optional<List>`, or of a list with `@Added`: the newer build's "notify nobody" became the older one's default. |
| Mark a null that differs from its field's `@Added` | Nodes of 0.5.0 could not read the mark. A deploy may not add an optional field with `@Added` instead. |
| Only messages and steps, and not results | A step's result tells its undo what to give back. |
| Refuse every build that lacks such a field | It is the safest, and is how a state's nested fields are treated. But any rollback past an optional field would need `--force`, though the field may never have been filled. |
| Let a build go back to any form that has run | Built first. `DeploysTest` then rolled back past a required field under load, and left sagas stalled after an upgrade that had succeeded. |
| Refuse none | A field could be removed with no warning, and every stored undo that has it would wait. |
| Scan the stored work for values before a rollback | The most exact. The nodes would have to read every schedule and undo against the next build's shapes. |

A reader can't tell a rollback from a removal. The check before a deploy can: it lets a build go back to a form that the cluster has run, if the fields that it lacks are optional and have no `@Added`. It refuses any other form that lacks a field.
That replaced the special case for sets' members and maps' keys.

## What is left

- A rollback past an optional field is not refused, so work that has filled it waits until a build with the field returns.
- So does work that holds a field which was removed under 0.5.0. The upgrade from that release is checked by its own directory, which lacks the rule.
- Values from 0.3.0 and earlier are read as before. Their extra fields may be derived ones, and no later build wrote them.
- Nodes of 0.5.0 don't have the rule.

## Tests that it inverts

| before | now |
| --- | --- |
| `SchemaTest`: a message may lose a field, except in a set's member or a map's key | It may lose one only to an `Unknown`, or by going back past an optional one. |
| `SchemaTest`: such a loss counts only while a running build has the field | `butABuildMayGoBackPastAnOptionalField` |
| `DeploysTest`: the older build passes over a step's added `channel` | The same assertions. Its step now declares an `Unknown`. |
| `values-roll-under-load`: a rollback past a result's filled field | The field that is rolled back stays empty, and the filled one is rolled forward. The verdict is the same. |
| `SchemaTest`: an input may go back past a required field | Only past an optional one |
| `MessagesAcrossBuildsTest`: a rename in two deploys is refused at the second | It is refused at the first. |

`AddedFieldsTest` rolls forward, back and forward again under faults, and cancels every saga. No cent may be left. It catches the planted bug `unknown-field-ignored` on its first seed.
`rollback-undoes-step-without-its-fee` shows the same on a real node.

## An independent tester's verdict

The replacements are as strict. One simulated seed in four now deploys, rolls back and deploys again under faults, with a value in the added field of an input, a signal, a child, an action, a step, their results,
an event, a callback and a schedule. With the rule taken out, 11 of the first 25 such seeds fail.

On three real nodes, an application removed a step's field and an input's under 0.5.0, and then rolled to this release and to a build with `Unknown`s. Its stored sagas were undone and completed,
and so were all 1,691 that began meanwhile, whose service answered in UTF-8, UTF-16 and UTF-32.

**The rule has a cost in an everyday deploy.** At 60 sagas a second on three nodes of a busy machine, a build added a step's optional field and filled it at once. Every saga completed with the right sum,
but the p99 during the roll was 20 s and the slowest took 29 s, against 0.7 s and 1.0 s for the rollback. An outdated node keeps the shards that it leads, so a step waits until that node is upgraded.
We did not have it give them up: the first upgraded node would then lead every shard, even when the field is never filled. The manual says to fill the field in the next build.
