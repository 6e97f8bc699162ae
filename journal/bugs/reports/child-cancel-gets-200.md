**Harm:** a wrong answer, though a mild one. A cancel of a child is reported as taken. No state changes.

**Promise:** child-sagas.md: "Cancelling a child gets 409."

**Trigger:** plain use. The child is being undone, or has been.

**Seen** by an independent tester: 200 in 2 runs of 2, and in the history checker's scenarios with trees. The control, whose child is running, gets 409.

**Cause** (read): `Interventions.cancel` refuses only a child that has not turned back. An ended saga's row keeps no link to its parent, so there only the id can tell.

**Siblings** (read): a handler's `turn.cancel` of such a child gets `Done`.
