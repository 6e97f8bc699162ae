# A row of 0.4.0 is taken for a wrong clock

**Found by** rerunning `checks/finds/old-set-change-bars-upgrade` after another change, before any release had it.

**How it showed.** A cluster that 0.4.0 had run opened with no leaders: "its leader needs a row that can't be read". The first guess was that its old manifests could not be compared.

**Cause.** `WrongClock` took row 24 of `Table.BACKUP`, which no present code used. Releases up to 0.4.0 had stored their outages there.

**Fix.** It has row 42, which no release has used.

**Test.** That check.
