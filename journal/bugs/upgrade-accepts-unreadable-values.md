# `skald upgrade` compared only states

**Found** by us, after [the fix for states](upgrade-accepts-unreadable-state.md). A build that renamed a field in a collection's value, a message or an input was accepted, and that work then waited.

**Cause.** A manifest had no shape for any other value.

**Fix.** It has one for each message, action, signal, input, collection, and result of a step or an action, under the name by which it is stored and not its class's. The rules are those for states, so a changed type, a dropped
constant and a migration's wrong old type are refused too. A plan's input goes by the plan's version, so a new version may take another.

**Cost.** A rename needs its migration even if no such message happens to be stored, since nodes on the old build go on making them during the roll. These shapes share 5,000 lines, beyond which deep parts are not compared.
Commands' results are left out, because most only go to clients. A build on 0.2.0 tells no shapes, so the first build after it is not compared.

**Test.** `SchemaTest.aRenameInACollectionsValueIsRefused`, `aRenameInAMessage*` and `anInputMay*`.
