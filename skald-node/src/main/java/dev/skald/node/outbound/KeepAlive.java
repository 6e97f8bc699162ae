package dev.skald.node.outbound;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@code Keep-Alive} header, in which an HTTP/1.1 server says when it will close an idle
 * connection. A request that crossed that close would be in doubt (RFC 9112, section 9.5).
 */
final class KeepAlive {
  static final long NO_HINT = Long.MAX_VALUE;

  /** Allows for the answer's way here and the next request's way back. */
  private static final long MARGIN_MILLIS = 1000;

  private static final Pattern TIMEOUT =
      Pattern.compile("(?i)(?:^|[,;])\\s*timeout\\s*=\\s*\"?(\\d{1,9})(?!\\d)");

  private KeepAlive() {}

  /** For how long after an answer with this header its connection may be used again. */
  static long reusableMillis(@Nullable String header) {
    Matcher timeout = header == null ? null : TIMEOUT.matcher(header);
    if (timeout == null || !timeout.find()) {
      return NO_HINT;
    }
    long millis = 1000 * Long.parseLong(timeout.group(1));
    return Math.max(millis - MARGIN_MILLIS, millis / 2);
  }
}
