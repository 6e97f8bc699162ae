# States with a null that 0.2.0 omitted got 500 on every write

**Found** by an independent tester, on 4ec47153, after a real upgrade that reported success. It took a null under `@JsonInclude(NON_NULL)` in a field where `null` does not read as
absence does: a `JsonNode`, or a setter that calls `List.copyOf`. Such a null in a command's result once stalled a saga past its point of no return.

**Cause.** The [fix for hidden added fields](json-include-skips-added-value.md) stored every field. The reader then met `null`, and the check of the round trip refused the value.

**Fix.** It has two parts.

1. A null is left out again wherever an added field would get null too (`OmittedNulls`): in an ordinary class, and in a `@Nullable` field of a list's item, a collection's value or a command's result, which no initial state reaches.
2. A value that is still refused is written as 0.2.0 wrote it, and checked again. A carriage return before its seal says so, and it is read by the rules for that release's values. 0.2.0 passes over the mark, and answers leave it out.
   An older build that rewrites such a state withholds the seal, so that it revives nothing.

**What was rejected.** The first lead was to write a null only where the initial state has something else. But the next build may change the initial state, and every omitted null would then take the new value.
Leaving out the null of a field that is not `@Nullable` would have handed handlers null for an added field again.

**A wrong guess.** `@JsonSetter(nulls = FAIL)` on a record's field looked like a sibling. Jackson fails on an absent one too, so only classes were affected.

**Cost.** A value that needs the second part is written and read twice in each turn, and a `@Nullable` field that is later added to it is null, whatever the initial state says.
Where nulls are left out, a reader can't tell a renamed `@Nullable` field from an omitted and an added one, as on 0.2.0. A null in a class's field that has an initializer is refused, as it was then.

**Test.** `OmittedNullsTest`.
