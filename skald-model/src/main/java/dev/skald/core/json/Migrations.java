package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.skald.core.wire.Output;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Brings a stored record up to date. One that has had migrations is stored with their number as its
 * first field, {@code "@version"}, which also tells a build with fewer to leave it alone.
 */
public final class Migrations {
  public static final Migrations NONE = new Migrations(List.of());

  private static final byte[] TAG = "{\"@version\":".getBytes(US_ASCII);

  private final List<UnaryOperator<byte[]>> steps;

  /** Each step turns the JSON of one version into that of the next. */
  public Migrations(List<UnaryOperator<byte[]>> steps) {
    this.steps = List.copyOf(steps);
  }

  public int count() {
    return steps.size();
  }

  /** Gives {@code json}, which has had {@code version} migrations, after the rest of them. */
  public byte[] apply(int version, byte[] json) {
    if (version > count()) {
      throw new UnreadableException(
          "it has had %d migrations, but this build knows of %d".formatted(version, count()));
    }
    byte[] current = json;
    for (int next = version; next < count(); next++) {
      try {
        current = steps.get(next).apply(current);
      } catch (RuntimeException thrown) {
        throw new UnreadableException("its migration " + (next + 1) + " failed: " + thrown);
      }
    }
    return current;
  }

  /** Gives stored JSON in this build's form, without a tag. */
  byte[] current(byte[] stored) {
    if (!isTagged(stored)) {
      return apply(0, stored);
    }
    String digits = new String(stored, TAG.length, tagEnd(stored) - TAG.length, US_ASCII);
    return apply(Integer.parseInt(digits), untagged(stored));
  }

  /** Marks the JSON of a record as being in this build's form. */
  public byte[] tagged(byte[] json) {
    if (steps.isEmpty() || json[0] != '{') {
      return json;
    }
    Output out = new Output(json.length + 16).raw(TAG);
    out.raw(Integer.toString(count()).getBytes(US_ASCII));
    return (json.length > 2 ? out.u8(',') : out).raw(json, 1, json.length - 1).toBytes();
  }

  /** Stored JSON as a client should see it. */
  public static byte[] untagged(byte[] stored) {
    if (!isTagged(stored)) {
      return stored;
    }
    int end = tagEnd(stored);
    byte[] json = Arrays.copyOfRange(stored, stored[end] == ',' ? end : end - 1, stored.length);
    json[0] = '{';
    return json;
  }

  private static boolean isTagged(byte[] json) {
    return json.length > TAG.length
        && json[2] == '@'
        && Arrays.equals(json, 0, TAG.length, TAG, 0, TAG.length)
        && tagEnd(json) > TAG.length;
  }

  private static int tagEnd(byte[] json) {
    int end = TAG.length;
    while (json[end] >= '0' && json[end] <= '9') {
      end++;
    }
    return end;
  }
}
