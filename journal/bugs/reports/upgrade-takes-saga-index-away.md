**Promise:** indexes.md: an index gives 409 while it holds an ended saga whose input has gone, and answers once that has expired.

**Trigger:** an upgrade from 0.4.0, which kept no ended saga's input. A saga began over a `retention` ago, and has ended since.
