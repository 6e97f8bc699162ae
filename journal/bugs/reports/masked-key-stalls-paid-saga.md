**Harm** A saga takes its payment and then stalls past its point of no return. Every read of the wallet gets 500, though its write was accepted. A regression: 0.4.0 completes the saga, and shows `{"****2222":25}`.

**Promise** B2. values.md: "A text that you declare with `@JsonKey`, `@JsonValue` or a `keyUsing` writer takes the place of all three. It needs no parser", and "For a record of one string that has no type tag, that string".

**Trigger** Plain use. A map's key is a record of one string. It has a `@JsonKey` mask, or a derived `@JsonProperty`. The application declares no parser, and start-up accepts it.

**Seen** By an independent tester, in every run. The control passes, and so does 0.4.0.

**Cause** `KeyForm.parserOf` takes the record's canonical constructor for a parser. It reads `****2222` as another card, so `KeyWriter.declaredText` refuses the mask. With a derived property, the record's JSON has two fields, so `KeyWriter.plainText` gives an empty text, and the JSON is never tried.

**Siblings** Each seen once. A read also gets 500 if such a key has a `@JsonValue` that adds a prefix, or if its string is `WRITE_ONLY` or a `@Nullable` null. All were readable in 0.4.0. A key of two strings whose `toString()` masks one now shows both.
