# A component with `@JsonIgnore` was acknowledged and lost

**Found** by an independent tester, on a real node. A card was loaded with 500 and then with 1, and held 1.

**Cause.** Storage leaves such a component out, and so did the check that a record comes back as it was written.

**Fix.** The check compares ignored components too, with `equals`. One that is blank, or that the constructor derives, passes. Any other fails the write, which names it.
Storing the component was rejected: its class may be one that can't be stored, and journals would show it.

**Cost.** A cache in a component is refused, since nothing tells it from data. So [at first](derived-component-blocks-undo.md) was a derived value with no `equals`, such as a `Pattern`. Values that were lost were never stored, and can't be mended.

**Test.** `ValueCodecTest.anIgnoredComponentIsRefusedUnlessItComesBackEqual`.
