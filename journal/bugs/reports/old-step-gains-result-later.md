**Harm** Wrong answer. A plan gets null for the result of a step.

**Promise** upgrades.md: a build is refused if it gives a needed handler "a result where it had none".

**Trigger** A deploy after the upgrade from 0.4.0 makes that change, while a saga of 0.4.0 that has taken the step is past its point of no return.

**Seen** By us, on a real node. The control passes.

**Cause** 0.4.0 does not store which handler such a step had, so the saga named none to the check.
