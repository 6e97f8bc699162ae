package dev.skald.core.journal;

import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One thing that happened to an object or a saga. Parts that don't apply are empty.
 *
 * @param sender a {@link #client}, an object, a saga or a service; for a saga's step, who ran it
 * @param from if given, it stands for the sender, and saves making its text
 * @param key the idempotency key, the schedule's name or the step's key
 * @param detail a result as JSON, or a reason as text, as the outcome says
 */
public record Entry(
    String sender,
    @Nullable Address from,
    String message,
    String key,
    byte[] body,
    Verdict outcome,
    byte[] detail) {
  private static final String[] FIRST_BRANCHES =
      IntStream.range(0, 64).mapToObj(Integer::toString).toArray(String[]::new);

  public Entry(
      String sender, String message, String key, byte[] body, Verdict outcome, byte[] detail) {
    this(sender, null, message, key, body, outcome, detail);
  }

  /** Its sender is shown as "type/key", or as "type" if the key is empty. */
  public Entry(
      Address from, String message, String key, byte[] body, Verdict outcome, byte[] detail) {
    this("", from, message, key, body, outcome, detail);
  }

  /** The key of the entries for one branch of a saga. */
  public static String keyOf(int branch) {
    return branch < FIRST_BRANCHES.length ? FIRST_BRANCHES[branch] : Integer.toString(branch);
  }

  /** What takes its place if its turn has deleted the object. */
  public Entry asDeletion() {
    return new Entry(sender, from, message, "", Bytes.EMPTY, Verdict.DELETED, Bytes.EMPTY);
  }

  /** Stored by position, in four bits: add only at the end. */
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

    public boolean endsSaga() {
      return this == COMPLETED || this == COMPENSATED;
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
