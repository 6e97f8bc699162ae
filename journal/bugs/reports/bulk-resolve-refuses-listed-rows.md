# `bulk resolve` refuses the rows that `stalled --json` lists after a restore

Found by an independent tester. It is a regression from 0.4.0.

**Harm.** Small. The whole file is refused with 'the field "otherKeys" is unknown', so an operator's script fails in the middle of a recovery.

**Promise.** backup.md says to use `bulk resolve` there, and the command is written to take the list's own rows with an outcome added.

**Trigger.** A restore, and either a plan with two versions or a deploy.

**Cause.** The list's rows have gained `otherKeys`, which `ResolutionsFile.FIELDS` lacks.
