package dev.skald.node.outbound;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.IDN;
import java.net.URI;
import java.net.URLDecoder;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a connection is to.
 *
 * @param host a name in ASCII, or an address with no brackets
 */
record Origin(boolean tls, String host, int port) {
  /** {@link URI#getHost} is null for names that DNS and curl accept, such as {@code pay_1}. */
  private static final Pattern AUTHORITY =
      Pattern.compile("(?:.*@)?(?:\\[([^]]+)]|([^:@\\[\\]]+))(?::(\\d{0,5}))?");

  private static final int LONGEST_NAME = 253;

  static Origin of(URI uri) {
    boolean tls = "https".equalsIgnoreCase(uri.getScheme());
    if (!tls && !"http".equalsIgnoreCase(uri.getScheme())) {
      throw new IllegalArgumentException("A URI must start with http://HOST or https://HOST");
    }
    return of(uri, tls, tls ? 443 : 80);
  }

  static Origin of(URI uri, boolean tls, int defaultPort) {
    String host = uri.getHost();
    int port = uri.getPort();
    boolean bracketed = false;
    if (host == null || host.startsWith("[")) {
      Matcher parts = AUTHORITY.matcher(uri.getRawAuthority() == null ? "" : uri.getRawAuthority());
      if (!parts.matches()) {
        throw new IllegalArgumentException("A URI needs a host, and a port that is a number");
      }
      bracketed = parts.group(1) != null;
      host = bracketed ? parts.group(1).replace("%25", "%") : IDN.toASCII(parts.group(2));
      port =
          parts.group(3) == null || parts.group(3).isEmpty()
              ? -1
              : Integer.parseInt(parts.group(3));
    }
    if (!bracketed && !isName(host)) {
      throw new IllegalArgumentException(
          "A URI's host may have up to 253 letters, digits, dots, hyphens and underscores");
    }
    if (port > 65_535) {
      throw new IllegalArgumentException("A URI's port may be up to 65535");
    }
    return new Origin(tls, host.toLowerCase(Locale.ROOT), port >= 0 ? port : defaultPort);
  }

  /** What DNS can hold. {@link IDN#toASCII} may give others, such as a space for an accent. */
  private static boolean isName(String host) {
    for (int i = 0; i < host.length(); i++) {
      char c = host.charAt(i);
      if (c > 0x7F || !(c == '.' || c == '-' || c == '_' || Character.isLetterOrDigit(c))) {
        return false;
      }
    }
    return !host.isEmpty() && host.length() <= LONGEST_NAME + (host.endsWith(".") ? 1 : 0);
  }

  /** The URI's {@code USER:PASSWORD}, decoded, if it has one. */
  static @Nullable String credentialsOf(URI uri) {
    String authority = uri.getRawAuthority();
    int at = authority == null ? -1 : authority.lastIndexOf('@');
    if (authority == null || at < 0) {
      return null;
    }
    String raw = authority.substring(0, at).replace("+", "%2B");
    return URLDecoder.decode(raw.contains(":") ? raw : raw + ":", UTF_8);
  }

  /** The value of the Host header. */
  String authority() {
    String name = host.indexOf(':') < 0 ? host : "[" + host.replaceFirst("%.*", "") + "]";
    return port == (tls ? 443 : 80) ? name : name + ":" + port;
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
