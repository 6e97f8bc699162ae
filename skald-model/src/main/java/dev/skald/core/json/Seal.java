package dev.skald.core.json;

import java.util.Arrays;

/**
 * A space after stored JSON. It says that every field was written, whatever {@code @JsonInclude}
 * asks, but for {@link OmittedNulls}, and that the value has a {@linkplain Migrations version tag}
 * if and only if it has had migrations. Neither holds for all that formats 1 and 2 stored. Every
 * release's reader passes over the space, and no value of the application can end with one.
 */
final class Seal {
  /** The attribute that is set while a sealed value is read, unless it is sparse. */
  static final Object ATTRIBUTE = new Object();

  private Seal() {}

  static byte[] add(byte[] json) {
    return add(json, 0);
  }

  /** In place of a tag, a seal can give the version, by one more space for each migration. */
  static byte[] add(byte[] json, int version) {
    byte[] sealed = Arrays.copyOf(json, json.length + 1 + version);
    Arrays.fill(sealed, json.length, sealed.length, (byte) ' ');
    return sealed;
  }

  /** A line feed in its place says only that no earlier format wrote the value last. */
  static byte[] withhold(byte[] sealed) {
    byte[] stored = sealed.clone();
    stored[stored.length - 1] = '\n';
    return stored;
  }

  /** A carriage return before the seal says that {@code @JsonInclude} had its way after all. */
  static byte[] markSparse(byte[] json) {
    byte[] marked = Arrays.copyOf(json, json.length + 1);
    marked[json.length] = '\r';
    return marked;
  }

  static boolean isSparse(byte[] stored) {
    int end = stored.length;
    while (end > 0 && (stored[end - 1] == ' ' || stored[end - 1] == '\n')) {
      end--;
    }
    return end > 0 && stored[end - 1] == '\r';
  }

  static boolean isWithheld(byte[] stored) {
    return stored.length > 0 && stored[stored.length - 1] == '\n';
  }

  static int versionOf(byte[] sealed) {
    int end = sealed.length;
    while (end > 0 && sealed[end - 1] == ' ') {
      end--;
    }
    return sealed.length - end - 1;
  }

  static boolean isOn(byte[] stored) {
    return stored.length > 0 && stored[stored.length - 1] == ' ';
  }
}
