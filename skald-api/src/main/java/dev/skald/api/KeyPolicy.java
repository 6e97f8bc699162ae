package dev.skald.api;

import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * How a {@link Service} treats idempotency keys, as its documentation says.
 *
 * @param header the header in which it reads a request's key
 * @param lifetime the shortest time for which it remembers a key. A call that is still unknown at
 *     nine tenths of this is not repeated, and waits for an operator.
 * @param sharedByHosts whether each of its hosts knows the keys that the others have seen. If not,
 *     a call in doubt is repeated only to the host that it first went to.
 * @param lateEffects whether it may yet apply a request that it has answered with a failure. If so,
 *     no operator can have a call in doubt sent under a key that the service would take for new.
 */
public record KeyPolicy(
    String header, Duration lifetime, boolean sharedByHosts, boolean lateEffects) {
  private static final Pattern HEADER = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,127}");

  /** Headers that Skald or HTTP itself gives another value. */
  private static final Set<String> TAKEN =
      Set.of(
          "connection",
          "content-length",
          "content-type",
          "host",
          "traceparent",
          "tracestate",
          "transfer-encoding",
          "upgrade");

  /** {@code Idempotency-Key}, for 3 hours: no longer than any of the providers below keeps one. */
  public static final KeyPolicy DEFAULT =
      new KeyPolicy("Idempotency-Key", Duration.ofHours(3), false, false);

  /** Stripe keeps a key for 24 hours, and may complete a charge after it has answered 500. */
  public static final KeyPolicy STRIPE =
      DEFAULT.withLifetime(Duration.ofHours(24)).withLateEffects();

  /** Adyen keeps a key for 7 days, in the region that received it. */
  public static final KeyPolicy ADYEN = DEFAULT.withLifetime(Duration.ofDays(7));

  /** PayPal reads {@code PayPal-Request-Id}. Its Vault API keeps one for only 3 hours. */
  public static final KeyPolicy PAYPAL = DEFAULT.withHeader("PayPal-Request-Id");

  public KeyPolicy {
    Names.checkPositive("The key lifetime", lifetime);
    if (!HEADER.matcher(header).matches() || TAKEN.contains(header.toLowerCase(Locale.ROOT))) {
      throw new IllegalArgumentException(
          "\"" + header + "\" can't be the name of an idempotency key's header");
    }
  }

  public KeyPolicy withHeader(String header) {
    return new KeyPolicy(header, lifetime, sharedByHosts, lateEffects);
  }

  public KeyPolicy withLifetime(Duration lifetime) {
    return new KeyPolicy(header, lifetime, sharedByHosts, lateEffects);
  }

  /** Lets a call in doubt be repeated to another of the service's hosts. */
  public KeyPolicy withSharedHosts() {
    return new KeyPolicy(header, lifetime, true, lateEffects);
  }

  /** Says that the service may yet apply a request that it has answered with a failure. */
  public KeyPolicy withLateEffects() {
    return new KeyPolicy(header, lifetime, sharedByHosts, true);
  }
}
