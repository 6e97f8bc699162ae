# A migration took a mask for the value

**Found by** an independent tester, on a real node. A repeated call said that nothing had been paid by Visa, because its migration was given `****2222` as the card's number.

**Cause.** A call keeps only the JSON that its client saw. An absent field was refused, but one that had been written as another value was not.

**Fix.** `Masks` looks through the migration's old type for anything that the application writes itself: a serializer, a pattern, a key's own text, a getter in a component's place, or a class with `storeAs`. The repeat then gets 410, with the first answer.

**Rejected.** Writing the value again and comparing, since a mask's mask is the same mask. Keeping the stored form too would double each such result, and mend none that is stored.

**Cost.** A serializer that loses nothing gets the 410 too.

**Still open.** A mask in a component's own accessor, with no annotation. Reflection can't tell such an accessor from the compiler's.

**Test.** `DoubtfulResultsTest.norOneInWhichAMaskMayStandForAValue`, and the one after it.
