package dev.skald.model.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the few names, of types and handlers, that every message repeats. Giving the same string
 * each time saves making it and hashing it. Any thread may use it: a race only costs a miss.
 */
final class NameCache {
  private static final int LONGEST = 64;

  private record Name(byte[] bytes, String text) {}

  private static final @Nullable Name[] RECENT = new Name[1024];

  private NameCache() {}

  static String decode(byte[] bytes, int from, int length) {
    if (length > LONGEST) {
      return new String(bytes, from, length, UTF_8);
    }
    int place = (int) Bytes.hash(bytes, from, length) & (RECENT.length - 1);
    Name name = RECENT[place];
    if (name == null
        || !Arrays.equals(name.bytes, 0, name.bytes.length, bytes, from, from + length)) {
      byte[] own = Arrays.copyOfRange(bytes, from, from + length);
      name = RECENT[place] = new Name(own, new String(own, UTF_8));
    }
    return name.text;
  }
}
