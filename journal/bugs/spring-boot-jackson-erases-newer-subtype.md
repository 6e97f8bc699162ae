# In a Spring Boot jar, an older build erased a newer subtype

**Found** by an independent tester, on a real node built like `examples/spring`. A record with a `@JsonIgnore int` also kept such a jar from starting.

**Cause.** Spring Boot gives the application Jackson 3.1, and Skald was built and tested on 3.3 alone. `KnownTags` overrode a method that 3.1 lacks, so its guard was silently off.
And 3.1 takes a record's absent primitive for a null, which fails.

**Fix.** `KnownTags` overrides the older method too, and `AnnotatedRecords` gives an absent primitive its zero. Refusing 3.1 would have stopped every Spring application that follows the manual.

**Cost.** The tests of `core.json` run twice. The version in `skald-model/pom.xml` must follow the example's Spring Boot.

**Test.** That second run, on 3.1.8, in which seven tests failed before the fix.
