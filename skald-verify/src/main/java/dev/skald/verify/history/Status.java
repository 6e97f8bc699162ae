package dev.skald.verify.history;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** What an answer said about a saga. */
public enum Status {
  RUNNING,
  COMPENSATING,
  COMPLETED,
  COMPENSATED,
  /** A 404. */
  MISSING;

  /** Null if the body names no status of the contract. */
  public static @Nullable Status of(JsonNode body) {
    return switch (body.path("status").asString("")) {
      case "running" -> RUNNING;
      case "compensating" -> COMPENSATING;
      case "completed" -> COMPLETED;
      case "compensated" -> COMPENSATED;
      default -> null;
    };
  }

  public boolean ended() {
    return this == COMPLETED || this == COMPENSATED;
  }

  /** Whether a saga seen in this status may be seen in {@code later} afterwards. */
  public boolean mayBecome(Status later) {
    return switch (this) {
      case MISSING -> true;
      case RUNNING -> later != MISSING;
      case COMPENSATING -> later == COMPENSATING || later == COMPENSATED;
      case COMPLETED, COMPENSATED -> later == this;
    };
  }
}
