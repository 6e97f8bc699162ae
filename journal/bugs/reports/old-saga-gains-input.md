**Harm** Wrong answer. A plan gets null for its input.

**Promise** `skald upgrade` refuses a build that can't finish the stored work.

**Trigger** The deploy that leaves 0.4.0 also gives an input to a plan that had none, under the same version.

**Seen** By us, on a real node. The control passes.

**Cause** The directory of 0.4.0 judges that upgrade, and records nothing about a plan with no input.
