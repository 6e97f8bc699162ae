package dev.skald.node.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;

/** A host and a port. An IPv6 address keeps its brackets. */
public record Endpoint(String host, int port) {
  public Endpoint {
    if (port < 0 || port > 65_535) {
      throw new ConfigException("a port must be from 1 to 65535, not " + port);
    }
  }

  /** Reads {@code host:port}. */
  public static Endpoint parse(String text) {
    try {
      URI uri = new URI("//" + text).parseServerAuthority();
      if (uri.getHost() != null && text.equals(uri.getHost() + ":" + uri.getPort())) {
        return new Endpoint(uri.getHost(), uri.getPort());
      }
    } catch (URISyntaxException e) {
      throw new ConfigException("\"" + text + "\" is not HOST:PORT", e);
    }
    throw new ConfigException("\"" + text + "\" is not HOST:PORT");
  }

  /** Looks the host up, which may block. */
  public InetSocketAddress resolve() throws UnknownHostException {
    return new InetSocketAddress(InetAddress.getByName(host), port);
  }

  /** Whether only this machine can reach it. It makes no look-up. */
  public boolean loopback() {
    return host.equalsIgnoreCase("localhost")
        || host.equals("[::1]")
        || host.matches("127(\\.\\d{1,3}){3}");
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
