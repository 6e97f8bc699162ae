# Two more types that need `ignoreUnknown` to read their own JSON could not be stored

**Found** by an independent tester, on real nodes. Both have a helper such as `isFree()`, and both worked on 0.2.0.

**Cause.** A deserializer's `parser.readValueAs` ran in the reused parser's context, which collects no skipped fields. And a builder was let off a helper's result only if it had the annotation itself.

**Fix.** A read that collects skipped fields has a parser of its own. Any builder passes over what the built class only derives.

**Cost.** A new parser for each such read.

**Test.** `IgnoreUnknownTest.aHelpersResultIsPassedOverInWhatAParserReads` and `andByABuilderThatIgnoresNothingElse`.
