# A null in a list of `Optional`s got 400

**Found** by an independent tester. The OpenAPI description, and so the generated types, allowed it.

**Cause.** Clients' JSON refused every null item. Answers have such nulls, so the description was right and the reader was wrong.

**Fix.** `NullItems`, which was `OwnItems`, gives a container of `Optional`s a property that allows nulls. Jackson passes that property on to inner containers, so each of those
goes back to the declared one. Doing that in the `Optional`'s own reader had no effect. Wrapping every container broke the readers of `long[]` and of `Object`, so those are left alone.

**Test.** `OptionalItemsTest`.
