# Sound blocking calls make a node forget its fatal messages

An independent tester found it. It is a regression: 0.4.0 dies six times, and then stays up.

**Harm.** Three fatal messages kill a node in turn, without end: 14 times in 70 s, where the check gives up.

**Promise.** A message that has killed a node twice waits 30 s, then 10 minutes, then an hour, and other work goes on (objects.md).

**Trigger.** Clients repeat three messages that end the process, while 32 or more sound calls are in `attempt.blocking`.

**Cause.** `FatalWork` keeps the latest 64 suspects, whatever their counts. Since 16499e07 each death adds up to 32 blocked calls. So the deaths in other messages push a proven culprit out, and its count begins again.
