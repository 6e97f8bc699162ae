# Without a UTF-8 locale, the command line changed keys

**Found by** an independent tester: with `LANG` unset, as under cron, deposits to `zoë` and `zoé` both went to a third wallet, and the command said "Done."

**Cause.** The JVM decodes its arguments by the locale before any of our code runs, and puts U+FFFD for each byte that it can't decode.

**Fix.** `bin/skald` takes the C locale to mean UTF-8. That can't cover a locale that is not installed, or bytes in another encoding, so the command also refuses any argument that holds U+FFFD.
An object whose key really has that character can be reached only over HTTP.

**Test.** `TokenCommandsTest.anArgumentThatTheLocaleCanNotDecodeIsRefused`. The tester's script covers the launcher.
