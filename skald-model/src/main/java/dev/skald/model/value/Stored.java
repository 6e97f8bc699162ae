package dev.skald.model.value;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.skald.model.legacyjson.OldHeader;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import java.util.Arrays;

/**
 * A stored value as bytes, whatever its type: the byte 4, which can't begin JSON; one byte that
 * counts the migrations that it has had; and its JSON, which may have {@link Marker}s. A value with
 * no such header was stored by an earlier format.
 */
public final class Stored {
  public static final int HEADER = 2;
  static final int MAX_VERSION = 255;
  private static final byte FORMAT = 4;

  private Stored() {}

  /** A null of any type. */
  public static byte[] ofNull() {
    return header(new Output(HEADER + ValueWriter.NULL.length), 0).raw(ValueWriter.NULL).finish();
  }

  static Output header(Output out, int version) {
    return out.u8(FORMAT).u8(version);
  }

  static boolean hasHeader(byte[] bytes, int from, int length) {
    return length >= HEADER && bytes[from] == FORMAT;
  }

  public static int version(byte[] bytes, int from) {
    return bytes[from + 1] & 0xFF;
  }

  /** A copy that counts that many migrations. */
  public static byte[] withVersion(byte[] stored, int version) {
    byte[] copy = stored.clone();
    copy[1] = (byte) version;
    return copy;
  }

  /**
   * Whether it has a version and can be read, unlike one that an earlier format stored or that is
   * only shown.
   */
  public static boolean isVersioned(byte[] stored) {
    return stored.length > HEADER
        && hasHeader(stored, 0, stored.length)
        && stored[HEADER] != Marker.SHOWN;
  }

  /** Whether it has a version, and is a string, a number or a boolean. */
  public static boolean isSingleValue(byte[] stored) {
    if (!isVersioned(stored)) {
      return false;
    }
    int first = HEADER;
    while (first < stored.length - 1 && Marker.is(stored[first])) {
      first++;
    }
    return stored[first] != '{' && stored[first] != '[';
  }

  /** False if it certainly holds no JSON object, as an array of numbers does not. */
  public static boolean mayHaveFields(byte[] stored) {
    return !isSingleValue(stored)
        && Bytes.indexOfEither(stored, HEADER, stored.length, '{', '{') < stored.length;
  }

  /** Whether clients are shown other JSON than is stored. */
  public static boolean hasShownForm(byte[] stored) {
    char shown = Marker.SHOWN;
    return Bytes.indexOfEither(stored, HEADER, stored.length, shown, shown) < stored.length;
  }

  /** Any stored value as plain JSON. JSON that was never stored is left as it is. */
  public static byte[] json(byte[] stored) {
    if (!hasHeader(stored, 0, stored.length)) {
      return OldHeader.untagged(stored);
    }
    byte[] json = new byte[stored.length - HEADER];
    int size = 0;
    for (int i = HEADER; i < stored.length; i++) {
      if (stored[i] == Marker.SHOWN) {
        return Arrays.copyOfRange(stored, i + 1, stored.length);
      } else if (!Marker.is(stored[i])) {
        json[size++] = stored[i];
      }
    }
    return size == json.length ? json : Arrays.copyOf(json, size);
  }

  /** As {@link #json}, and a record that has had migrations begins with {@code "@version"}. */
  public static byte[] jsonWithVersion(byte[] stored) {
    if (!hasHeader(stored, 0, stored.length)) {
      return stored;
    }
    byte[] json = json(stored);
    if (version(stored, 0) == 0 || json.length < 2 || json[0] != '{') {
      return json;
    }
    String tag = "{\"@version\":" + version(stored, 0) + (json.length > 2 ? "," : "");
    return new Output(json.length + tag.length())
        .raw(tag.getBytes(US_ASCII))
        .raw(json, 1, json.length - 1)
        .toBytes();
  }

  /**
   * Joins a value to the JSON that clients are to be shown for it, unless that is the same.
   *
   * @param stored no bytes if the value can only be shown
   */
  public static byte[] shownAs(byte[] stored, byte[] shown) {
    if (stored.length > 0 && Arrays.equals(json(stored), shown)) {
      return stored;
    }
    Output out = new Output(HEADER + stored.length + 1 + shown.length);
    return (stored.length == 0 ? header(out, 0) : out.raw(stored))
        .u8(Marker.SHOWN)
        .raw(shown)
        .toBytes();
  }
}
