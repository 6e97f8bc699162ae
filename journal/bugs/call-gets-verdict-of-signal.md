# A mended delivery got the verdict of the one that it replaced

**Found by** an independent tester, by reading, before any release had it. A saga turned an event down. A later build sent it to the object with the saga's key, and got 422 for good.

**Cause.** A round was resumed if its receivers' hashes were the same, and a saga and an object with one key have one hash.

**Fix.** The messages must be the same too. Otherwise the round is withdrawn, and another begins if nobody had taken the event.

**Cost.** A build that words a refused event otherwise has it judged anew.

**Test.** `WebhookRepeatsTest.aVerdictOnASignalIsNot*`.
