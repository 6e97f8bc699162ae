package dev.skald.cli.admin;

import dev.skald.cli.remote.Screen;
import dev.skald.cli.remote.Text;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * How far some shards have recovered from a restore.
 *
 * @param inDoubt whether work may be in doubt, as it is after the recovery too
 * @param workHeld whether work in doubt waits for an operator
 * @param namesLost whether even named calls may have had other keys
 * @param deadline when the first service may have forgotten keys from the time of the backup
 */
public record Recovery(
    boolean recovering,
    boolean inDoubt,
    boolean callsHeld,
    boolean workHeld,
    boolean namesLost,
    long deadline) {
  static final Recovery NONE = new Recovery(false, false, false, false, false, Long.MAX_VALUE);

  static final String IN_DOUBT =
      "Earlier work stays in doubt, so its calls and sagas may wait in skald stalled. Once you have reconciled: skald end-recovery --all";

  /** What waits after a loss, and the two ways on. Each command is shown with {@code options}. */
  public static String choices(String options) {
    return """
        WHAT WAITS: every outside call, and every saga that has made one, a new purchase's too. The lost work may have charged or refunded any of them.
        To open at once: skald release-calls --same-course%1$s
          RISK: calls go under their old keys, unchecked. A saga that was refunded meanwhile can complete. A call can be made twice if its id, name, key, schedule or host has changed since, as by a deploy, or if another restored cluster has made calls.
        To take no such risk: skald release-calls%1$s
          Then check what skald stalled lists against each service's records, and settle it with skald bulk.
        Either way, new work is taken as new once you run skald end-recovery%1$s. Do that when no client can repeat a lost request."""
        .formatted(options);
  }

  /** From a leader's gauges, or from an answer with the same fields. */
  static Recovery of(JsonNode shard) {
    long deadline = shard.path("recoveryDeadlineMillis").asLong(0);
    return new Recovery(
        shard.path("recovering").asInt(0) > 0,
        shard.path("workInDoubt").asInt(0) > 0,
        shard.path("callsHeld").asInt(0) > 0,
        shard.path("workHeld").asInt(0) > 0,
        shard.path("recoveryNamesLost").asInt(0) > 0,
        deadline == 0 ? Long.MAX_VALUE : deadline);
  }

  Recovery and(Recovery other) {
    return new Recovery(
        recovering || other.recovering,
        inDoubt || other.inDoubt,
        callsHeld || other.callsHeld,
        workHeld || other.workHeld,
        namesLost || other.namesLost,
        Math.min(deadline, other.deadline));
  }

  ObjectNode addTo(ObjectNode json) {
    json.put("recovering", recovering ? 1 : 0).put("recoveryNamesLost", namesLost ? 1 : 0);
    json.put("workHeld", workHeld ? 1 : 0);
    return deadline == Long.MAX_VALUE ? json : json.put("recoveryDeadlineMillis", deadline);
  }

  void show(Screen screen) {
    if (!recovering) {
      if (inDoubt) {
        screen.line(IN_DOUBT);
      }
      return;
    }
    screen.line("RECOVERING from a restore: any request may repeat one that was lost.");
    if (callsHeld) {
      screen.line(
          "  No outside call is made. Unless this is a copy of a cluster that still runs: skald release-calls");
    }
    if (workHeld) {
      screen.line(
          "  Every call, and every saga that has made one, a new purchase's too, waits in: skald stalled");
      screen.line(
          "  To let them go unchecked, at the risk that its --help states: skald release-calls --same-course");
    } else if (namesLost) {
      screen.line(
          "  Only the keys in the backup are known, so every other call, a new purchase's too, waits in: skald stalled");
    } else if (deadline != Long.MAX_VALUE) {
      String time = Text.time(JsonNodeFactory.instance.numberNode(deadline));
      screen.line(
          deadline <= System.currentTimeMillis()
              ? "  Since " + time + " a service may have forgotten its keys, so all its calls wait."
              : "  Calls stop at " + time + ", when a service may forget its keys.");
      screen.line("  Calls that have no name, or are stopped, wait in: skald stalled");
    }
    screen.line("  Once no client can repeat a lost request: skald end-recovery");
  }
}
