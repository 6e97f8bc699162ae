package dev.skald.node.outbound;

import java.net.URI;

/** What a connection is to. */
record Origin(boolean tls, String host, int port) {
  static Origin of(URI uri) {
    boolean tls = "https".equalsIgnoreCase(uri.getScheme());
    if (uri.getHost() == null || !(tls || "http".equalsIgnoreCase(uri.getScheme()))) {
      throw new IllegalArgumentException("A URI must start with http://HOST or https://HOST");
    }
    if (uri.getRawUserInfo() != null || uri.getPort() > 65_535) {
      throw new IllegalArgumentException(
          "A URI needs a valid port and no user name; send credentials in a header");
    }
    return new Origin(tls, uri.getHost(), uri.getPort() >= 0 ? uri.getPort() : tls ? 443 : 80);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
