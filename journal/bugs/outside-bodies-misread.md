# Bodies to and from services had values that nobody gave

**Found by** an independent tester. A webhook's missing amount was delivered as 0, `20300131` was a date in the year 57549, and `1` was an enum's second constant. `answer.json` made a record
of nulls from an empty 204. `Http.form` sent `Optional[x]`, `[card, sepa]` and `1.25E7`, and text that was declared as ISO-8859-1 went as UTF-8.

**Cause.** Outside JSON was read by the mapper for Skald's own documents, whose added fields must default. A form's values were printed with `toString`.

**Fix.** `OutsideJson` refuses what it would have to make up. A webhook's record often stands for every kind of event, so an unfit event is still read leniently, but only to ask whether the
mapping ignores it. A form refuses what is no single value, and writes numbers out. Text is sent in its declared charset.

**Not covered.** A mapping that ignores an event because of a made-up 0.

**Cost.** A field that a service leaves out when it is 0 or false must be boxed or an `Optional`. A checkout's answer is read as before.

**Test.** `OutsideJsonTest`, `RequestBodiesTest` and `WebhookRoutesTest.anEventThatLacksANumber*`.
