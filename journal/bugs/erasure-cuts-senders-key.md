# Erasing a refused message cut its sender's key

**Found by** an independent tester. The entry for a message from `desk/sales: ada` came to name `desk/sales`, so an operator would settle with the wrong object.

**Cause.** An entry is one string, and erasure cut it at the first colon.

**Fix.** It takes the sender from the stored message, and cuts after that. Entries that were already cut can't be mended, since their messages are gone.

**Test.** `IncompleteListingsTest.anErasedMessageKeepsItsSendersWholeKey`.
