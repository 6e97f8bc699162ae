package dev.skald.core.json;

import java.util.Arrays;

/**
 * A space after stored JSON. It says that every field was written, whatever {@code @JsonInclude}
 * asks, and that the value has a {@linkplain Migrations version tag} if and only if it has had
 * migrations. Neither holds for all that formats 1 and 2 stored. Every release's reader passes over
 * the space, and no value of the application can end with one.
 */
final class Seal {
  /** The attribute that is set while a sealed value is read. */
  static final Object ATTRIBUTE = new Object();

  private Seal() {}

  static byte[] add(byte[] json) {
    byte[] sealed = Arrays.copyOf(json, json.length + 1);
    sealed[json.length] = ' ';
    return sealed;
  }

  static boolean isOn(byte[] stored) {
    return stored.length > 0 && stored[stored.length - 1] == ' ';
  }
}
