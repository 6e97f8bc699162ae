# An upgrade made an optional field a required one

**Found** by an independent tester, on real nodes. An `Optional<BigDecimal>` became a `BigDecimal`. Old wallets read it as null, and their purchases were undone.

**Cause.** The check of stored forms compared only an optional's content, unless the new type was primitive.

**Fix.** What may be absent must stay so, or be migrated. The reader can't refuse the null instead, since any field may have been stored as one.

Three more gaps of that check went with it:

- A list could become an `ArrayDeque`, or a set a `TreeSet`. A container's shape now says whether it sorts or refuses nulls. Shapes that 0.4.0 recorded don't, and are not judged by this.
- A renamed `Keyed` hid its entries. A build that both adds and lacks collections of a type is refused, as it is for fields.
- A forced deploy forgot the history of every value. It now forgets only those that it was forced past.

**Cost.** A deploy that makes a field optional can't be rolled back without `--force`.

**Test.** `SchemaTest`: `aTypeMayWidenButNotNarrow`, `aFieldThatMayBeAbsentMustStaySo`, `aCollectionMayComeOrGoButNotBeRenamed` and `aForcedDeployForgetsOnlyWhatItCouldNotRead`.
