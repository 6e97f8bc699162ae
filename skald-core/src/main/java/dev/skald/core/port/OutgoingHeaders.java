package dev.skald.core.port;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** The headers that an action may send, on a node and in the test kit alike. */
public final class OutgoingHeaders {
  private static final Set<String> SKALDS = Set.of("host", "content-length", "transfer-encoding");
  private static final Pattern NAME = Pattern.compile("[-!#$%&'*+.^_`|~0-9A-Za-z]+");
  private static final Pattern NOT_IN_VALUE = Pattern.compile("^[ \\t]|[\\p{Cntrl}&&[^\\t]]");

  private OutgoingHeaders() {}

  /** Throws IllegalArgumentException, which quotes no value, since that may be a credential. */
  public static void check(String name, String value) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("A header's name has a forbidden character");
    }
    if (SKALDS.contains(name.toLowerCase(Locale.ROOT))) {
      throw new IllegalArgumentException("The header " + name + " is set by Skald");
    }
    if (NOT_IN_VALUE.matcher(value).find()) {
      throw new IllegalArgumentException(
          "The header " + name + " begins with a space, or has a control character");
    }
  }
}
