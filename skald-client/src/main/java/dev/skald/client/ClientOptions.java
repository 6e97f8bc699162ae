package dev.skald.client;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;

/**
 * Where a cluster is, and how long and how hard to try it. Start from {@link #of}.
 *
 * @param nodes base URLs such as {@code https://10.0.0.1:9010}. The token goes to no other address.
 * @param token asked before each request, so that it can be replaced while the client runs
 * @param timeout how long a request is retried
 * @param attemptTimeout how long one node may take to answer before another is tried
 * @param maxQueuedBytes the most memory that unanswered requests may hold
 * @param routeToLeaders whether requests go to the node that leads their shard
 * @param tls whom to trust for {@code https} URLs; the JVM's default if empty
 * @param plainHttp whether the token may leave this machine without TLS
 */
public record ClientOptions(
    List<URI> nodes,
    Supplier<String> token,
    Duration timeout,
    Duration attemptTimeout,
    int maxQueuedBytes,
    boolean routeToLeaders,
    Optional<SSLContext> tls,
    boolean plainHttp) {

  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)localhost|\\[::1]|127(\\.\\d{1,3}){3}");

  public ClientOptions {
    nodes = nodes.stream().map(ClientOptions::base).distinct().toList();
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException("A client needs the URL of at least one node");
    }
    for (URI node : nodes) {
      if (!plainHttp && !isHttps(node) && !LOOPBACK.matcher(node.getHost()).matches()) {
        throw new IllegalArgumentException(
            node
                + " would get the token in the clear. Use https or, on a private network,"
                + " ClientOptions.overPlainHttp (--plain-http for the skald command)");
      }
    }
    if (!isSensible(timeout) || !isSensible(attemptTimeout) || maxQueuedBytes < 1) {
      throw new IllegalArgumentException(
          "Time-outs must be from 1 ms to 365 days, and the queue's size positive");
    }
  }

  /** Retries for 30 s, gives a node 6 s, queues 64 MiB and routes to leaders. */
  public static ClientOptions of(List<URI> nodes, String token) {
    return defaults(nodes, token, false);
  }

  /** As {@link #of}, but allows {@code http} to other machines, where others can read the token. */
  public static ClientOptions overPlainHttp(List<URI> nodes, String token) {
    return defaults(nodes, token, true);
  }

  static boolean isHttps(URI node) {
    return "https".equalsIgnoreCase(node.getScheme());
  }

  private static ClientOptions defaults(List<URI> nodes, String token, boolean plainHttp) {
    String checked = checkToken(token);
    return new ClientOptions(
        nodes,
        () -> checked,
        Duration.ofSeconds(30),
        Duration.ofSeconds(6),
        64 << 20,
        true,
        Optional.empty(),
        plainHttp);
  }

  public ClientOptions withToken(Supplier<String> token) {
    return new ClientOptions(
        nodes, token, timeout, attemptTimeout, maxQueuedBytes, routeToLeaders, tls, plainHttp);
  }

  public ClientOptions withTimeout(Duration timeout) {
    return new ClientOptions(
        nodes, token, timeout, attemptTimeout, maxQueuedBytes, routeToLeaders, tls, plainHttp);
  }

  public ClientOptions withAttemptTimeout(Duration attemptTimeout) {
    return new ClientOptions(
        nodes, token, timeout, attemptTimeout, maxQueuedBytes, routeToLeaders, tls, plainHttp);
  }

  public ClientOptions withMaxQueuedBytes(int maxQueuedBytes) {
    return new ClientOptions(
        nodes, token, timeout, attemptTimeout, maxQueuedBytes, routeToLeaders, tls, plainHttp);
  }

  public ClientOptions withRouteToLeaders(boolean routeToLeaders) {
    return new ClientOptions(
        nodes, token, timeout, attemptTimeout, maxQueuedBytes, routeToLeaders, tls, plainHttp);
  }

  public ClientOptions withTls(SSLContext tls) {
    return new ClientOptions(
        nodes,
        token,
        timeout,
        attemptTimeout,
        maxQueuedBytes,
        routeToLeaders,
        Optional.of(tls),
        plainHttp);
  }

  /** Trusts only the certificates in a PEM file, such as the cluster's own authority. */
  public ClientOptions withAuthority(Path pem) {
    return withTls(Trust.in(pem, false));
  }

  /** Trusts the certificates in a PEM file, and all that the JVM trusts. */
  public ClientOptions withExtraAuthority(Path pem) {
    return withTls(Trust.in(pem, true));
  }

  /** Drops what an editor adds to a token's file. The JDK would quote a bad token in its error. */
  static String checkToken(String token) {
    String bare = token.replace("\uFEFF", "").strip();
    if (bare.isEmpty() || !bare.chars().allMatch(c -> c > ' ' && c < 127)) {
      throw new IllegalArgumentException("The token must be one word of printable ASCII");
    }
    return bare;
  }

  private static boolean isSensible(Duration timeout) {
    return timeout.compareTo(Duration.ofMillis(1)) >= 0 && timeout.toDays() <= 365;
  }

  private static URI base(URI node) {
    String scheme = String.valueOf(node.getScheme()).toLowerCase(Locale.ROOT);
    if (!(scheme.equals("http") || scheme.equals("https"))
        || node.getHost() == null
        || node.getRawUserInfo() != null
        || node.getRawQuery() != null
        || node.getRawFragment() != null) {
      throw new IllegalArgumentException(
          "A node's URL must look like http://HOST:PORT, with no user, query or fragment");
    }
    return URI.create(node.toString().replaceAll("/+$", ""));
  }
}
