# After a rollback, the feed gives a field that its holder had hidden

**Found by** an independent tester (a model). It comes of [each shard's history of shown fields](dropped-unknown-hides-field.md).

**Harm.** One entry of the feed gave `{"card":{"last4":"4242"}}`. After a rollback it also had the card's PIN, which no build had shown. A follower passes that on, as to Kafka.

**Promise.** `docs/finding.md` says that a build that lacks a stored field gives it "if the last build that had it showed all of it".

**Trigger.** A state has `@JsonIncludeProperties("last4") Card card`, and `Card` has an `Unknown`. A deploy adds `pin` to `Card`, and is rolled back.

**Seen** in 2 runs of 2. It passes with `WRITE_ONLY` on the PIN, and at 84efea080. The check is `checks/finds/feed-shows-masked-part`, which changes builds by restarting its node.

**Cause** (read). `ShownFields.add` enters a field that is not shown, and judges the fields inside it only by their own record's annotations.

**Siblings** (read). `@JsonIgnoreProperties` or a serializer on the holder's field. A record's `@JsonValue` method, which `isShown` passes over because it has another name than the field.

**Fix.** A field counts as shown only if everything that holds it leaves it bare. A record's `@JsonValue` method now counts for each of its fields. This runs once for each build.

**Test.** `LackedFieldsTest#aFieldThatItsHolderHidStaysHiddenAfterARollback`.
