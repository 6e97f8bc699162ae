# A derived component blocked an undo

**Found** by an independent tester, on a real node that was upgraded from 0.4.0. A state's constructor derived a `Pattern` under `@JsonIgnore`. Every write of it failed, so its stock stayed held. No release had this bug.

**Cause.** [An earlier fix](ignored-component-is-lost.md) compared ignored components with `equals`, which no two `Pattern`s pass.

**Fix.** A comparison can show a loss only if two reads of the same value pass it. `IgnoredComponent` uses `equals` if they pass that, and otherwise `toString`. If they pass neither, the constructor must replace the value that it is given.

**Rejected.** Accepting whatever differs between two reads would lose data behind a fresh default, such as an empty `ArrayDeque` or a random id.

**Cost.** A write of such a record runs its constructor once or twice more for each such component.

**Still open.** For a class with neither `equals` nor `toString`, a value that is derived only when it is null is refused. Data that the constructor copies [passed for derived](copied-ignored-component-is-lost.md).

**Test.** `ValueCodecTest.aDerivedComponentNeedsNoEquals` and `aFreshDefaultDoesNotPassForADerivedComponent`.
