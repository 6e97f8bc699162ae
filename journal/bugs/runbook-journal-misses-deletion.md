# The runbook's first step showed nothing of a deleted object

**Found by** an independent tester, who followed "Something was deleted by mistake".

**Cause.** It used `skald journal`, and a deletion removes the journal.

**Fix.** It filters `skald follow`, and prints each time as `--at` takes it. The same tester's other slips are mended too: the restores lacked `--credentials-file`, the last `bulk dismiss` missed `reconcile-repeat` entries, and nothing said that a restore needs `--zones` and `--home` again.

**Test.** `checks/finds/runbook-journal-misses-deletion`, which runs the page's own commands.
