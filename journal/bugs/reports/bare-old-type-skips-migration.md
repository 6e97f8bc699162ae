**Harm** Wrong answer: 25 for 2500, with a 200. A repeated call has the same. c6fe8d61 has it too.

**Promise** upgrades.md: an ended saga's result goes through later migrations, or gets 410.

**Trigger** A result has a `@JsonFormat` date. A migration changes its fields, and its old type leaves the annotation out, which values.md says does not affect storage.

**Seen** By a tester, on a real node. The control passes.

**Cause** No version has the result's hash, so `KeptResults.mayPrecede` asks whether the old type reads the clients' JSON. It can't parse the date, and `Resemblance.fits` goes by names only if the old type itself is customized. The saga's stored form and version are not asked.
