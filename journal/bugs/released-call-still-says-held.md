# A call too old to send still said that a release would send it

**Found by** reading the verdict of another restore's script. For two minutes after `release-calls`, the reason was still that the call was held.

**Cause.** The release passed over any call whose key may have been forgotten, so nothing rewrote its reason until its next look.

**Fix.** The release makes it due like the rest, and `Calls.mark` holds it for the true reason.

**Cost.** None.

**Test.** `RestoreTest.aHeldCallThatIsTooOldToSendSaysSoAtTheRelease`, which failed before.
