package dev.skald.api;

import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Something outside that {@link Action}s call, with its limits.
 *
 * @param type the type in which its actions are declared
 * @param maxPerSecond the most attempts a second from the whole cluster, or 0 for no limit
 * @param maxInFlight the most attempts at once from the whole cluster, or 0 for no limit
 * @param keys how it treats idempotency keys
 * @param proxy the proxy for its HTTP requests, or null for the one that the environment names
 * @param tls whom its HTTPS requests trust, and their client certificate; or null for the JVM's
 */
public record Service<P>(
    String name,
    Class<P> type,
    P instance,
    Retry retry,
    int maxPerSecond,
    int maxInFlight,
    KeyPolicy keys,
    @Nullable URI proxy,
    @Nullable SSLContext tls) {
  public Service {
    Names.check("service", name);
    Objects.requireNonNull(keys, "keys");
    if (maxPerSecond < 0 || maxInFlight < 0) {
      throw new IllegalArgumentException("The limits of service " + name + " can't be negative");
    }
    if (proxy != null
        && (proxy.getRawAuthority() == null
            || !String.valueOf(proxy.getScheme()).matches("(?i)http|socks5h?"))) {
      throw new IllegalArgumentException(
          "The proxy of service " + name + " must start with http:// or socks5://");
    }
  }

  /**
   * Has the default retries and no limits. Add {@link #withKeyLifetime} or {@link #withKeys}: until
   * then no call in doubt is repeated, and the test kit refuses the service.
   */
  public static <P> Service<P> of(String name, Class<P> type, P instance) {
    return new Service<>(name, type, instance, Retry.DEFAULT, 0, 0, KeyPolicy.DEFAULT, null, null);
  }

  /** How long the service is known to remember a key, which is zero unless it was declared. */
  public Duration keyLifetime() {
    return Objects.requireNonNullElse(keys.lifetime(), Duration.ZERO);
  }

  public Service<P> withRetry(Retry retry) {
    return new Service<>(name, type, instance, retry, maxPerSecond, maxInFlight, keys, proxy, tls);
  }

  public Service<P> withLimits(int maxPerSecond, int maxInFlight) {
    return new Service<>(name, type, instance, retry, maxPerSecond, maxInFlight, keys, proxy, tls);
  }

  /**
   * Declares how long the service remembers a key, and leaves the rest of {@link #keys} alone. Give
   * zero for one that takes every repeat for a new request.
   */
  public Service<P> withKeyLifetime(Duration lifetime) {
    return withKeys(keys.withLifetime(lifetime));
  }

  /**
   * Declares how the service treats idempotency keys, such as {@link KeyPolicy#STRIPE}. Whatever
   * has been declared stays, unless the policy declares that part too.
   */
  public Service<P> withKeys(KeyPolicy policy) {
    return with(policy.over(keys));
  }

  /**
   * Names the account that its credentials belong to. A call in doubt is repeated only while this
   * name stays the same, and its tokens and signatures may then change. With no name, it stalls if
   * any header or credential does. Give another name whenever the account changes.
   */
  public Service<P> withAccount(String account) {
    return with(keys.withAccount(Objects.requireNonNull(account, "account")));
  }

  private Service<P> with(KeyPolicy keys) {
    return new Service<>(name, type, instance, retry, maxPerSecond, maxInFlight, keys, proxy, tls);
  }

  /** Sends its requests through {@code http://[USER:PASSWORD@]HOST:PORT}, or a SOCKS5 proxy. */
  public Service<P> withProxy(URI proxy) {
    return new Service<>(name, type, instance, retry, maxPerSecond, maxInFlight, keys, proxy, tls);
  }

  /** Makes its HTTPS connections with {@code tls}. The host's name is always checked as well. */
  public Service<P> withTls(SSLContext tls) {
    return new Service<>(name, type, instance, retry, maxPerSecond, maxInFlight, keys, proxy, tls);
  }
}
