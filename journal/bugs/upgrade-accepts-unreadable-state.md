# `skald upgrade` accepted builds that could not read the stored states

**Found** by an independent tester, with a rename inside a nested record, and with a migration whose old type lacked a stored field. Neither build could then read every object.

**Cause.** A manifest listed only the names of a state's own fields, and nothing was checked once a build had more migrations.

**Fix.** It lists the `Shape` of the state and of each migration's old type: every path, with its kind of JSON. The check refuses a rename at any depth, a kind that the reader does not take, and an old type that lacks anything
written in its version. An enum's constant or a sealed interface's record may go only if some earlier build lacked it, which is what a rollback looks like. A type whose annotations change what it reads is not judged.

A directory on 0.2.0 answers 400 to an announcement with a field that it does not know, which would have stopped the roll to this release. So the shapes are filed among the states, under keys that no type can have.

**What is left.** Messages, inputs and collections' values are not compared. Work that can't read one waits and is listed, and a rollback ends that.

**Test.** `SchemaTest`.

`aRenameInACollectionsValueIsRefused`, in that class, shows what is left, and is expected to fail.
