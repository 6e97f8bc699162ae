# A saga from 0.4.0 refused a signal that it had yet to wait for

**Found by** an independent tester, on real nodes, before any release had it. The signal got 409, "has gone on without that signal", and the saga then waited for it.

**Cause.** A wait counted as passed once its stage had begun and it was not pending. But 0.4.0 put a wait beside a wide final stage in that stage's last page.

**Fix.** While a stage has pages left, only a wait that has begun counts as reached.

**Test.** Only the check, `upgrade-refuses-wide-stages-signal`, since only 0.4.0 stores such a page.
