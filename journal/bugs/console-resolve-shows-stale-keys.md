# The Resolve dialog showed an old reason, without the key that was charged

**Found by** an independent tester, in Chromium. The row named `KEY-charge`, while the dialog told the operator to look up only `KEY`.

**Cause.** A refresh keeps a button that looks the same, and with it the action that had closed over the first row that it saw.

**Fix.** A button that is kept takes the new action. An open dialog follows its call's reason, and its warning names the keys after "sent under".
Putting the reason in the button's subject would have had clicks ignored whenever a reason changed.

**Cost.** None.

**Test.** `ConsoleTest.theResolveDialogShowsTheLatestReason`, which failed before.
