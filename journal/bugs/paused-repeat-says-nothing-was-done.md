# A repeat of an applied call was told that nothing was done

**Found** once in earlier testing. A call was repeated in other JSON while its handler was paused, and got 500.

**Cause.** To compare two spellings, Skald parses the body, which runs the application's code. A pause or a quarantine stops that, and its failure was passed on as if the call were new. The same held for starts, signals, and a kept result's migration.

**Fix.** Once a key or an id is known to have been used, a failure that may pass is answered with 503.

**Cost.** None.

**Test.** `LateRepeatsTest.aRepeatThatCannotBeReadForNowIsNotToldThatNothingWasDone`.
