package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.skald.core.wire.Output;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Brings a stored record up to date. One that has had migrations is stored with their number as its
 * first field, {@code "@version"}, which also tells a build with fewer to leave it alone. If the
 * application's own first field has that name, it is spelt with an escape, which JSON readers don't
 * see.
 */
public final class Migrations {
  public static final Migrations NONE = new Migrations(List.of());

  private static final byte[] TAG = "{\"@version\":".getBytes(US_ASCII);
  private static final byte[] ESCAPED = "{\"\\u0040version\":".getBytes(US_ASCII);
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final int MAX_DIGITS = 9;

  /** Reads one version with {@code from}, and gives the next. */
  public record Step<T>(Codec<T> from, Function<T, ?> change) {
    private byte[] apply(byte[] json) {
      Object next = change.apply(from.fromStoreExactly(json));
      return Codec.migrated(requireNonNull(next, "it returned null"));
    }
  }

  private final List<Step<?>> steps;

  public Migrations(List<Step<?>> steps) {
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
    for (int next = version; next < count() && !isNull(json); next++) {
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

  /** As {@link #current}, for JSON that may be in any version: only one of them must fit it. */
  byte[] currentByShape(byte[] json, Codec<?> newest) {
    if (steps.isEmpty() || isNull(json)) {
      return json;
    }
    int[] fitting =
        IntStream.rangeClosed(0, count())
            .filter(version -> fits(json, version < count() ? steps.get(version).from() : newest))
            .toArray();
    if (fitting.length != 1) {
      throw new UnreadableException(
          "an earlier release of Skald stored this %s without its version, and %d versions fit it"
              .formatted(newest.type().getRawClass().getSimpleName(), fitting.length));
    }
    return apply(fitting[0], json);
  }

  private static boolean fits(byte[] json, Codec<?> version) {
    try {
      version.fromStoreExactly(json);
      return true;
    } catch (BadJsonException other) {
      return false;
    }
  }

  /** Marks the JSON of a value as being in this build's form. */
  public byte[] tagged(byte[] written) {
    byte[] json =
        startsLikeTag(written)
            ? new Output(written.length + ESCAPED.length)
                .raw(ESCAPED)
                .raw(written, TAG.length, written.length - TAG.length)
                .toBytes()
            : written;
    if (steps.isEmpty() || isNull(json)) {
      return json;
    }
    if (json[0] != '{') {
      throw new UnreadableException(
          "its record has a migration, so it must be written as a JSON object, to carry its version");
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

  /** A result that is null has no form to migrate. */
  private static boolean isNull(byte[] json) {
    return json.length >= NULL.length && Arrays.equals(json, 0, NULL.length, NULL, 0, NULL.length);
  }

  private static boolean startsLikeTag(byte[] json) {
    return json.length > TAG.length
        && json[2] == '@'
        && Arrays.equals(json, 0, TAG.length, TAG, 0, TAG.length);
  }

  static boolean isTagged(byte[] json) {
    if (!startsLikeTag(json)) {
      return false;
    }
    int end = tagEnd(json);
    return end > TAG.length && (json[end] == ',' || json[end] == '}');
  }

  private static int tagEnd(byte[] json) {
    int end = TAG.length;
    int limit = Math.min(json.length - 1, TAG.length + MAX_DIGITS);
    while (end < limit && json[end] >= '0' && json[end] <= '9') {
      end++;
    }
    return end;
  }
}
