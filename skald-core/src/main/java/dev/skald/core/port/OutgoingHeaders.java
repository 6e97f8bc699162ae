package dev.skald.core.port;

import java.util.Locale;
import java.util.Set;

/** The headers that an action may send, on a node and in the test kit alike. */
public final class OutgoingHeaders {
  private static final Set<String> SKALDS = Set.of("host", "content-length", "transfer-encoding");
  private static final String MARKS_IN_NAME = "-!#$%&'*+.^_`|~";

  private OutgoingHeaders() {}

  /** Throws IllegalArgumentException, which quotes no value, since that may be a credential. */
  public static void check(String name, String value) {
    if (!isName(name)) {
      throw new IllegalArgumentException("A header's name has a forbidden character");
    }
    if (SKALDS.contains(name.toLowerCase(Locale.ROOT))) {
      throw new IllegalArgumentException("The header " + name + " is set by Skald");
    }
    if (!isValue(value)) {
      throw new IllegalArgumentException(
          "The header " + name + " begins with a space, or has a control character");
    }
  }

  private static boolean isName(String name) {
    for (int i = 0; i < name.length(); i++) {
      char c = name.charAt(i);
      if (c > 0x7F || (!Character.isLetterOrDigit(c) && MARKS_IN_NAME.indexOf(c) < 0)) {
        return false;
      }
    }
    return !name.isEmpty();
  }

  private static boolean isValue(String value) {
    for (int i = 0; i < value.length(); i++) {
      char c = value.charAt(i);
      if ((c < ' ' && c != '\t') || c == 0x7F) {
        return false;
      }
    }
    return !value.startsWith(" ") && !value.startsWith("\t");
  }
}
