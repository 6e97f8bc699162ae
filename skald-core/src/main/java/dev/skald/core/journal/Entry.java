package dev.skald.core.journal;

import java.util.Locale;

/**
 * One thing that happened to an object or a saga. Parts that don't apply are empty.
 *
 * @param sender a {@link #client}, an object, a saga or a service; for a saga's step, who ran it
 * @param key the idempotency key, the schedule's name or the step's key
 * @param detail a result as JSON, or a reason as text, as the outcome says
 */
public record Entry(
    String sender, String message, String key, byte[] body, Verdict outcome, byte[] detail) {
  /** Stored by position: add only at the end. */
  public enum Verdict {
    APPLIED,
    REFUSED,
    FAILED,
    UNDONE,
    /** A queued call that was never made, or a wait that was given up. */
    DROPPED,
    STARTED,
    DECIDED,
    COMPENSATING,
    COMPLETED,
    COMPENSATED,
    /** The object deleted itself. Only the feed of changes shows this. */
    DELETED,
    /** An operator recorded what became of a saga's call. The entry's key is the call's. */
    RESOLVED;

    /** Whether the entry's detail is JSON. */
    boolean hasResult() {
      return this == APPLIED || this == COMPLETED;
    }

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The sender that stands for a client, given its token's name. Empty is shown as "client". */
  public static String client(String caller) {
    return caller.isEmpty() ? "" : "client:" + caller;
  }
}
