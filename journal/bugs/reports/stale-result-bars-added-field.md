# After a restore with newer code, `upgrade` refuses a field that is added to a command's result

Found by an independent tester. 0.4.0 has it too. It is a sibling of `restore-with-new-code-bars-upgrades`.

**Harm.** A sound build is refused for want of "a migration of the result", for as long as any saga holds that result, though none holds it in the old form. Only `--force` gets past that.

**Promise.** upgrades.md: to add a field to a result, do "Nothing".

**Trigger.** A backup is restored with code in which a command's result has changed. A saga then takes the new result and waits. The next build adds an optional field to it.

**Cause.** The old form stays in the history. `Schema.commandsUnreadableBy` overlooks it only while the build's value equals the running one, so any lawful change to that value meets it again.
