package dev.skald.verify.audit;

import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.history.Names;
import java.util.function.Supplier;

/** One client's events: each counted once, and each forward delivered once and in order. */
final class EventCheck {
  private final Counts events = new Counts();
  private final Counts forwards = new Counts();

  private static final class Counts {
    final Tally acknowledged = new Tally();
    final Tally unknown = new Tally();
    final Tally refused = new Tally();

    void add(int viewer, char outcome) {
      acknowledged.add(viewer, outcome == Calls.ACKNOWLEDGED ? 1 : 0);
      if (outcome != Calls.ACKNOWLEDGED) {
        (outcome == Calls.UNKNOWN ? unknown : refused).add(viewer, 1);
      }
    }

    boolean any(int viewer) {
      return acknowledged.get(viewer) + unknown.get(viewer) + refused.get(viewer) > 0;
    }

    void check(int viewer, long counted, String what, Findings findings) {
      long extra = counted - acknowledged.get(viewer);
      Supplier<String> evidence =
          () ->
              "%s is %d, after %d acknowledged, %d unknown and %d refused"
                  .formatted(
                      what,
                      counted,
                      acknowledged.get(viewer),
                      unknown.get(viewer),
                      refused.get(viewer));
      findings.check(Promise.DURABLE, extra >= 0, evidence);
      // A count can't show which call was the extra one. Blame a refused one if there is any.
      Promise promise = refused.get(viewer) > 0 ? Promise.REFUSALS : Promise.ONCE;
      findings.check(promise, extra <= unknown.get(viewer), evidence);
    }
  }

  void add(Calls calls) {
    for (int i = 0; i < calls.keys().length; i++) {
      events.add(calls.keys()[i], calls.outcomes().charAt(i));
      if (calls.kind() == Calls.Kind.FORWARD) {
        forwards.add(calls.keys()[i], calls.outcomes().charAt(i));
      }
    }
  }

  void check(Names names, Inspector inspector, Findings findings) {
    events
        .acknowledged
        .keys()
        .filter(events::any)
        .forEach(viewer -> checkViewer(viewer, names, inspector, findings));
  }

  private void checkViewer(int viewer, Names names, Inspector inspector, Findings findings) {
    String key = names.viewer(viewer);
    inspector.state(
        Names.customerPath(key),
        state -> {
          long sent = state.path("sent").asLong(-1);
          events.check(viewer, state.path("events").asLong(-1), key + "'s events", findings);
          forwards.check(viewer, sent, key + "'s sent", findings);
          if (forwards.any(viewer)) {
            checkListener(names.listener(viewer), sent, inspector, findings);
          }
        });
  }

  private static void checkListener(String key, long sent, Inspector inspector, Findings findings) {
    inspector.state(
        Names.customerPath(key),
        state -> state.path("events").asLong(-1) >= sent,
        state -> {
          long heard = state.path("events").asLong(-1);
          Supplier<String> evidence = () -> key + " was sent 1 to " + sent + ", and is " + state;
          findings.check(Promise.DURABLE, heard >= sent, evidence);
          findings.check(Promise.ONCE, heard <= sent, evidence);
          if (heard == sent) {
            long digest = state.path("digest").asLong(-1);
            findings.check(Promise.ORDER, digest == Digest.ofAscending(sent), evidence);
          }
        });
  }
}
