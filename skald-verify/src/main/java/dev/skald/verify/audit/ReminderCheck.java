package dev.skald.verify.audit;

import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.history.Entry.ReminderSeen;
import dev.skald.verify.history.Names;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** Reminders fire once, not early, and only if they were set. */
final class ReminderCheck {
  private final Inspector inspector;
  private final Findings findings;
  private final Audit.Listener listener;

  ReminderCheck(Inspector inspector, Findings findings, Audit.Listener listener) {
    this.inspector = inspector;
    this.findings = findings;
    this.listener = listener;
  }

  void check(Names names, Calls calls) {
    for (int i = 0; i < calls.keys().length; i++) {
      String key = names.sleeper(calls.keys()[i]);
      char outcome = calls.outcomes().charAt(i);
      inspector.state(
          Names.customerPath(key),
          state -> outcome != Calls.ACKNOWLEDGED || state.path("remindersFired").asLong(0) > 0,
          state -> check(key, outcome, calls.value(), state));
    }
  }

  private void check(String key, char outcome, long dueAt, JsonNode state) {
    long fired = state.path("remindersFired").asLong(-1);
    Supplier<String> evidence = () -> key + "'s reminder was due at " + dueAt + ": " + state;
    if (outcome == Calls.REFUSED) {
      findings.check(Promise.REFUSALS, fired == 0, evidence);
    } else if (outcome == Calls.ACKNOWLEDGED || fired != 0) {
      JsonNode reminder = state.path("reminders").path(0);
      long firedAt = reminder.path("firedAt").asLong(-1);
      boolean right = fired == 1 && reminder.path("dueAt").asLong(-1) == dueAt && firedAt >= dueAt;
      findings.check(Promise.SCHEDULES, right, evidence);
      if (right) {
        listener.reminder(dueAt, firedAt);
      }
    }
  }

  void check(Names names, ReminderSeen seen) {
    findings.check(
        Promise.SCHEDULES,
        seen.seenAt() >= seen.dueAt(),
        () -> names.sleeper(seen.sleeper()) + " had fired before it was due: " + seen);
  }
}
