# The console misled on fallbacks, children, stopped calls and drains

**Found** by an independent tester, in the console, on the marketplace example and Tidewell.

| it showed | cause | now |
| --- | --- | --- |
| "Undone at the step wallet: the card was declined" | A status named a try by its step. | `step` is the fallback's name. |
| Cancel on a stalled child, which got 409 | A stalled row had no `parent`. | It has. |
| An ended child with no parent | Its row drops the link. | The page takes it from the journal. |
| A parent that only waited, while its child was stalled | A child reports that it is held up, but not why. | The page asks up to 16 of its children, at each refresh. |
| "The service answered 500" for a call that a begun Resolve had stopped | The stop kept the old reason. | The reason says so first. |
| No moves left in mid-drain | Only the present plan was counted. | The replicas of emptying nodes count too. |
| No drain while the directory was down | The failure was swallowed. | A banner says so. |
| Half a number | Text was cut at 160 characters. | The number is left out whole. |
| Keys with U+3164 or U+FE0F, which looked like others | Only controls and formats were escaped. | So is every default-ignorable code point. |

**Tests.** `SagaStatusTest`, `RebalancerTest.aDrainShowsWhatIsLeftAndWhyItWaits` and `ConsoleTest`.
