# A final stage's results halted every node

An independent tester (a model) found it on real processes. A plan counted 6,000 results of 60 KB with `.map(List::size)`, and each leader in turn ran out of memory.

**Cause.** Asking for a step's results read them all, and those of a paged stage inside one `useShard`. Nothing limits what is allocated there, and an error there halts the node.

**Fix.** A result is read and decoded only when the plan looks at it, one row for each `useShard`. That holds for unpaged steps too, where counting 4,990 large results used to undo the saga.
A plan that does look at over a quarter of the heap is stopped as any handler is, and its saga is listed.

**Cost.** None that we know of.

**Test.** `WideFinalStagesTest`.
