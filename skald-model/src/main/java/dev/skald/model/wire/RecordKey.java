package dev.skald.model.wire;

import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency key of a Kafka sink's call: {@code kafka:TOPIC:PARTITION:OFFSET:TIME:HANDLER},
 * which from format 5 goes on with {@code :SINK:FORMER:call} or {@code :SINK:FORMER:refuse}. A sink
 * of several handlers adds {@code :LISTED}. A call's {@code after} may have {@code done} in place
 * of {@code call}. From format 7, a sink whose settings have changed adds {@code @STAMP}. The
 * connector writes these keys, and nodes read and store them, so their form must never change. The
 * core sees only the parts, which any sink could have.
 *
 * @param record all that comes before the handler
 * @param sink the hash of the connector's name, or empty in the shorter form
 * @param formerHandlers the sink's {@code skald.former.handlers}
 * @param refuse whether the sink can't read the record, and only wants a refusal stored
 * @param mustSucceed whether a call that follows this one waits even if this one was refused
 * @param listed the hash codes of the sink's handlers, in eight hex digits each
 * @param stamp stands for the changes of settings that the sink's task knows, and is 0 for none
 */
public record RecordKey(
    String text,
    String record,
    String handler,
    String sink,
    List<String> formerHandlers,
    boolean refuse,
    boolean mustSucceed,
    String listed,
    long stamp) {
  private static final String PREFIX = "kafka:";
  private static final int MOST_DIGITS = 18;
  private static final Pattern RECORD = Pattern.compile("kafka:[^:]+:\\d+:\\d+:(?:-?\\d+|null):");
  private static final String STAMP = "(?:@([0-9a-f]{12}))?";
  private static final Pattern FORM =
      Pattern.compile(
          "("
              + RECORD
              + ")([^:]+)(?::([0-9a-f]{16}):([^:]*):(call|refuse|done)(?::([0-9a-f]+))?"
              + STAMP
              + ")?");
  private static final Pattern START =
      Pattern.compile("(" + RECORD + ")(?:([0-9a-f]{16})" + STAMP + ")?");

  /**
   * The shorter form. The time tells a record from one at the same offset of a topic that was
   * deleted, or that is in another Kafka cluster.
   */
  public static String of(
      String topic, int partition, long offset, @Nullable Long time, String handler) {
    return PREFIX + topic + ":" + partition + ":" + offset + ":" + time + ":" + handler;
  }

  /** A handler as it stands in {@link #listed}. */
  public static String hashOf(String handler) {
    return HexFormat.of().toHexDigits(handler.hashCode());
  }

  /** Gives null for any other client's key. */
  public static @Nullable RecordKey parse(String text) {
    if (!text.startsWith(PREFIX)) {
      return null;
    }
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    boolean named = parts.group(3) != null;
    return new RecordKey(
        text,
        parts.group(1),
        parts.group(2),
        named ? parts.group(3) : "",
        named && !parts.group(4).isEmpty() ? List.of(parts.group(4).split(",", -1)) : List.of(),
        "refuse".equals(parts.group(5)),
        "done".equals(parts.group(5)),
        Objects.toString(parts.group(6), ""),
        stampOf(parts.group(7)));
  }

  /** The same for a start's key. That is the record, and from format 7 {@code SINK[@STAMP]}. */
  public static @Nullable RecordKey parseStart(String text) {
    Matcher parts = START.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    String sink = Objects.toString(parts.group(2), "");
    return new RecordKey(
        text, parts.group(1), "", sink, List.of(), false, false, "", stampOf(parts.group(3)));
  }

  private static long stampOf(@Nullable String digits) {
    return digits == null ? 0 : HexFormat.fromHexDigitsToLong(digits);
  }

  /** The record's partition as Kafka names it, such as {@code deposits-0}. */
  public String partition() {
    int topicEnd = record.indexOf(':', PREFIX.length());
    return record.substring(PREFIX.length(), topicEnd)
        + "-"
        + record.substring(topicEnd + 1, record.indexOf(':', topicEnd + 1));
  }

  /** The place just after the record. A timestamp that is missing counts as 0. */
  public SinkMarks.Mark past() {
    int timeAt = record.lastIndexOf(':', record.length() - 2) + 1;
    int offsetAt = record.lastIndexOf(':', timeAt - 2) + 1;
    return new SinkMarks.Mark(
        number(offsetAt, timeAt - 1) + 1, number(timeAt, record.length() - 1));
  }

  /** Any client can send such a key, and one with too many digits is no record's. */
  private long number(int from, int to) {
    return record.charAt(from) == 'n' || to - from > MOST_DIGITS
        ? 0
        : Long.parseLong(record, from, to, 10);
  }

  /** Whether the sink has several handlers, of which that is one. */
  public boolean lists(String other) {
    String hash = hashOf(other);
    for (int at = 0; at < listed.length(); at += hash.length()) {
      if (listed.startsWith(hash, at)) {
        return true;
      }
    }
    return false;
  }

  public boolean namesSink() {
    return !sink.isEmpty();
  }

  /** Tells an operator what to do about a later call which may or may not repeat this one. */
  public String adviceOnRepeat() {
    return "a sink has already given this record to the handler \""
        + handler
        + "\". With a connector and a cluster of 0.5.0 or later, list that handler in"
        + " skald.former.handlers if it was this sink, or set that to none";
  }

  /** Whether an earlier key of the same record is known to be this sink's own. */
  public boolean owns(RecordKey earlier) {
    return formerHandlers.contains(earlier.handler)
        || (namesSink()
            && (earlier.namesSink() ? sink.equals(earlier.sink) : handler.equals(earlier.handler)));
  }
}
