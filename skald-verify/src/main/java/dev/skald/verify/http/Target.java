package dev.skald.verify.http;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster as its clients know it.
 *
 * @param tls how to trust the nodes, if their addresses are https
 * @param authority the PEM file that {@code tls} trusts
 */
public record Target(
    List<URI> nodes, String token, @Nullable SslContext tls, @Nullable Path authority) {
  public Target {
    nodes = List.copyOf(nodes);
    for (URI node : nodes) {
      String scheme = tls == null ? "http" : "https";
      if (!scheme.equals(node.getScheme()) || node.getHost() == null || node.getPort() < 0) {
        throw new IllegalArgumentException("Expected " + scheme + "://HOST:PORT, not " + node);
      }
    }
    if (nodes.isEmpty() || !token.matches("[!-~]+")) {
      throw new IllegalArgumentException("A cluster needs an address, and a token without spaces");
    }
  }

  public Target(List<URI> nodes, String token) {
    this(nodes, token, null, null);
  }

  /** Nodes whose certificates come from the authority in a PEM file, and name their hosts. */
  public static Target secure(List<URI> nodes, String token, Path authority) {
    try {
      SslContextBuilder tls = SslContextBuilder.forClient().trustManager(authority.toFile());
      return new Target(
          nodes, token, tls.endpointIdentificationAlgorithm("HTTPS").build(), authority);
    } catch (IOException e) {
      throw new UncheckedIOException("Can't trust " + authority, e);
    }
  }

  @Override
  public String toString() {
    return nodes.toString();
  }
}
