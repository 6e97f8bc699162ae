# Kept answers are never converted

## The problem

A call's answer is kept for a day under its key, and a saga's result as long. Release 0.5.0 took both through any migration that had come since.
But a call keeps only the JSON that clients saw, which has no version and may be masked. So 0.5.0 guessed: it searched for the earlier build's
counts of migrations, and tried old types on the JSON to see whether one fitted. Each fix bred another fault, and four wrong answers were still open:

- An undeclared result from before format 4 skipped its migration.
- A large result from 0.4.0 showed its hidden fields.
- A result was migrated from its accessor's mask.
- A repeat went through an older migration, and gave 500 for 5.

## The rule

A kept result is given as it was if its build had this build's migrations, or if its type's hash is unchanged, or if its type has no migrated record in it.
Otherwise a saga's result that is one record is read from its stored form, as any stored value is. Anything else gets 410, with the first answer in the message.
Nothing looks at the fields of JSON, and nothing new is stored.

## Options

| option | why not |
| --- | --- |
| Always give the first bytes | It is the least code. But a client that has no type hash, such as curl, reads euros as cents with a 200. |
| Compare only the type's hash | A customized class's hash covers its fields. Adding an optional field would then give 410 in an application with no migration at all, which `added-field-loses-kept-result` forbids. |
| Make every plan with a result declare `returning` | A plan's result type is erased, so start-up can't tell `Void` from a record. Every saga of an application with a migration would need `returning(Void.class)`. Format 5 already keeps the classes' names, and they serve. |
| Migrate only declared results | Built first. Two tests of slow rolls then failed, since a saga that ended on an old node could no longer report `completed`. A result of one migrated class is read by that class, for five more lines. |
| Refuse to start with a migration and a result that has an `Object` in it | Built first. It stopped an application with one old migration and a `Map<String, Object>`, and added no safety: such a result already gets 410 after any new migration. Its mend, `JsonNode`, could hide a record just as well. |
| Take an `Object` for plain JSON, and give it as it was | It refuses no program, and always gives the first answer. But a migrated record inside it is given in its old form with no hash to show that. |

## A result that format 4 cut

Format 4 dropped the clients' form of a callback's result when both forms together passed 1 MiB. The ended saga's row does not say so, nor that it had a callback. Such a result is shown only through its declared class,
and otherwise gets 410 with no quotation. We take a result for one if its stored form has over half a MiB, or if any callback's class reads it and would pass the limit. That test only ever refuses.

| option | why not |
| --- | --- |
| The size alone | Built first. It missed a small result whose accessor or serializer makes it large. |
| Refuse every result of format 4 with no clients' form | Nearly all have none, since both forms were the same. No ended saga of 0.4.0 could be read. |
| Refuse those whose type hash is not 0 | It refuses every annotated record, and misses an accessor. |

## What is left

- If the deploy that leaves 0.4.0 also removes the callback, or the code that made a small result's clients' form large, nothing remains to tell that result from any other.
  Giving 410 unless a declared class shows it would close that. But it would refuse nearly every ended saga of 0.4.0, and for good if its plan is gone or its result is a list of records. So it is a known issue, with a test in `OldResultsTest`.
- An `Optional` is stored with the version 0, so an optional result that has had some migrations and missed another gets 410.

## Size

`MigrationCounts`, `Resemblance`, `Masks` and `LargeResults` are gone. With `KeptResults` and `FirstAnswers`, the six files went from 844 lines to 300.

## Tests and checks that it inverts

| before | now |
| --- | --- |
| `KeptResultsTest`: a repeat's result is migrated, once, and by just the missed migration | It gets 410 with the first answer, for a record, a map of lists and a nested record. It gets the same bytes and hash after four unrelated migrations. |
| `KeptResultsTest`: an open result meets only later migrations | It gets 410 after any new migration, and its first answer until then. |
| `KeptResultsTest`: a saga's list is migrated | A list, a map, a nested or generic record and an entry get 410. One record is still migrated, in a status and a scan. |
| `KeptResultsTest`: four migrations in one deploy (open bug) | `aHandlerThatGainsAMigratedResultNeverConvertsItsFormerOne` |
| `DoubtfulResultsTest`, `OutdatedResultsTest` (resemblance and masks, two open bugs) | `itIsMigratedFromWhatWasStoredAndNotFromAMask`, and `OldResultsTest.anUndeclaredResultOfFormat4MeetsEveryMigration` |
| `OldResultsTest`: a result of 0.3.0 goes by its count | It gets 410, since only its clients' form was kept. |
| `HiddenFieldsTest`: a large result is shown through a callback's class (one open bug) | `OldResultsTest.aLargeResultOfFormat4IsShownOnlyThroughItsDeclaredClass` |
| `repeat-gives-unmigrated-result`, `migration-takes-mask-for-value`, `migration-loses-hidden-field`, `empty-result-skips-migration` | The first alone, which now demands the quotation and the migrated saga. |
| `empty-old-result-skips-migration`, `hidden-field-skips-migration` | `tagged-old-result-skips-migration` and `old-result-skips-migration`, which show the same thing. |
| `newer-plan-refuses-old-result` (open) | `other-plan-hides-old-migration` demands the result or its quotation, for both sagas. |
| `upgrade-refuses-free-form-repeat` (open) | `open-result-hides-migration`: a 410 that quotes the first answer, and that answer once its type is declared. |
| `old-large-result-shows-hidden-field` | It never shows the PIN, and gives the result once it is declared. |

## An independent tester's verdict

The replacements are as strict: the deleted checks allowed a converted answer or a 410, and the new ones demand the quotation. `newer-plan-refuses-old-result` now allows a 410, as the rule intends.

Reading found no way for an undeclared result to skip a migration or have one twice. It is read only if it is one migrated record, from its stored version, and a version of 0 must agree with the type hash.
A declared class with an `Object` in it counts as undeclared, since it would show that part as it is stored.
