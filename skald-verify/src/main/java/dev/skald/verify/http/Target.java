package dev.skald.verify.http;

import java.net.URI;
import java.util.List;

/** A cluster as its clients know it. */
public record Target(List<URI> nodes, String token) {
  public Target {
    nodes = List.copyOf(nodes);
    for (URI node : nodes) {
      if (!"http".equals(node.getScheme()) || node.getHost() == null || node.getPort() < 0) {
        throw new IllegalArgumentException("An address looks like http://HOST:PORT, not " + node);
      }
    }
    if (nodes.isEmpty() || !token.matches("[!-~]+")) {
      throw new IllegalArgumentException("A cluster needs an address, and a token without spaces");
    }
  }

  @Override
  public String toString() {
    return nodes.toString();
  }
}
