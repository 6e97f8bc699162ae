# Renaming a constant in Java emptied its index

**Found** by an independent tester, on real nodes. The constant kept its stored name, and a look-up gave 1 of 21 orders.

**Cause.** Entries were filed under the name in Java, and nothing had the index filled again.

**Fix.** A constant is filed under its stored name, so two builds agree even during a roll. A look-up takes either name. Entries of 0.4.0 are mended by [the check of each build](mended-migration-leaves-index-wrong.md), which is the only cost.

**Test.** `IndexPropertyTest`, whose builds swap their constants' names.
