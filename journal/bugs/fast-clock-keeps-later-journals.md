# One journal file from a fast clock kept every later one

**Found by** an independent tester, who set one clock a day ahead for two seconds while a node was down. Entries written long afterwards were never deleted.

**Cause.** `JournalFiles.findExpired` stops at a retention's first file that has not expired.

**Fix.** Each erasure pass reads all the files' notes, and deletes the expired files between those that must stay. `findExpired` still stops early, because it runs after every checkpoint.
Stopping only at a plausible expiry was no answer: with a retention of a day, a clock twelve hours ahead looks plausible.

**Cost.** One scan of the notes in each pass. The notes of such files, some tens of bytes each, stay until the misdated file expires.

**Test.** `ErasureTest.aJournalFileFromAFastClockKeepsNoLaterOne`.
