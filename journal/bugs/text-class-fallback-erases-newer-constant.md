# An older build still erased a newer constant of a class that stands for a text

**Found** by an independent tester, on real nodes, in four forms: a creator that gives null, a deserializer of the class's own, a map's key, and a class with no `equals`.
A fifth was a deserializer that reads an enum with `parser.readValueAs`.

**Cause.** Such classes had only one of the guards that enums have, and it compared with `equals`. `readValueAs` follows the mapper that made the parser, and the reused parser came from the one with no guards.

**Fix.** One test, `OwnFallbacks.hasConstants`, now chooses the types for deserializers and keys, and instances are compared as they are stored. Each mapper has its own reused parser.

**Cost.** As for enums, retiring such a text into the fallback takes a migration.

**Test.** `FallbacksTest.aClassThatStandsForATextTakesNoFallback` and `whatAParserReadsTakesNoFallback`.
