package dev.skald.api;

import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link Service} treats idempotency keys, as its documentation says.
 *
 * @param header the header in which it reads a request's key, or null if that has not been declared
 * @param lifetime the shortest time for which it remembers a key, or null if that has not been
 *     declared. A call that is still unknown at nine tenths of this is not repeated, and waits for
 *     an operator. So with zero, or null, a call in doubt is never repeated.
 * @param sharedByHosts whether each of its hosts knows the keys that the others have seen. If not,
 *     a call in doubt is repeated only to the host that it first went to.
 * @param lateEffects whether it may yet apply a request that it has answered with a failure. If so,
 *     no operator can have a call in doubt sent under a key that the service would take for new.
 * @param failuresAreFinal whether it is known never to do so. Only then can an operator give a new
 *     key to a call that has been sent and is in doubt.
 * @param credentialParameters the query parameters that only prove who is calling, in lower case
 * @param account what {@link Service#withAccount} has declared, or null
 */
public record KeyPolicy(
    @Nullable String header,
    @Nullable Duration lifetime,
    boolean sharedByHosts,
    boolean lateEffects,
    boolean failuresAreFinal,
    Set<String> credentialParameters,
    @Nullable String account) {
  private static final Pattern HEADER = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,127}");

  private static final String USUAL_HEADER = "Idempotency-Key";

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

  /** Sends keys as {@code Idempotency-Key}. Add the service's {@link #withLifetime lifetime}. */
  public static final KeyPolicy DEFAULT =
      new KeyPolicy(
          null,
          null,
          false,
          false,
          false,
          Set.of("access_token", "api_key", "apikey", "key", "sig", "signature", "token"),
          null);

  /** Stripe keeps a key for 24 hours, and may complete a charge after it has answered 500. */
  public static final KeyPolicy STRIPE =
      DEFAULT.withHeader(USUAL_HEADER).withLifetime(Duration.ofHours(24)).withLateEffects();

  /** Adyen keeps a key for 7 days, in the region that received it. */
  public static final KeyPolicy ADYEN =
      DEFAULT.withHeader(USUAL_HEADER).withLifetime(Duration.ofDays(7));

  /** PayPal reads {@code PayPal-Request-Id}. Its Vault API keeps one for only 3 hours. */
  public static final KeyPolicy PAYPAL =
      DEFAULT.withHeader("PayPal-Request-Id").withLifetime(Duration.ofHours(3));

  public KeyPolicy {
    if (lifetime != null && lifetime.isNegative()) {
      throw new IllegalArgumentException("The key lifetime can't be negative");
    }
    if (header != null
        && (!HEADER.matcher(header).matches() || TAKEN.contains(header.toLowerCase(Locale.ROOT)))) {
      throw new IllegalArgumentException(
          "\"" + header + "\" can't be the name of an idempotency key's header");
    }
    if (lateEffects && failuresAreFinal) {
      throw new IllegalArgumentException(
          "The failures of a service with late effects are not final");
    }
    credentialParameters = inLowerCase(credentialParameters);
    if (account != null && account.isBlank()) {
      throw new IllegalArgumentException("An account's name can't be blank");
    }
  }

  /** {@code Idempotency-Key}, unless another has been declared. */
  @Override
  public String header() {
    return header == null ? USUAL_HEADER : header;
  }

  public KeyPolicy withHeader(String header) {
    return new KeyPolicy(
        Objects.requireNonNull(header, "header"),
        lifetime,
        sharedByHosts,
        lateEffects,
        failuresAreFinal,
        credentialParameters,
        account);
  }

  public KeyPolicy withLifetime(Duration lifetime) {
    return new KeyPolicy(
        header,
        lifetime,
        sharedByHosts,
        lateEffects,
        failuresAreFinal,
        credentialParameters,
        account);
  }

  /** Lets a call in doubt be repeated to another of the service's hosts. */
  public KeyPolicy withSharedHosts() {
    return new KeyPolicy(
        header, lifetime, true, lateEffects, failuresAreFinal, credentialParameters, account);
  }

  /** Says that the service may yet apply a request that it has answered with a failure. */
  public KeyPolicy withLateEffects() {
    return new KeyPolicy(
        header, lifetime, sharedByHosts, true, false, credentialParameters, account);
  }

  /** Says that it never does, so that an operator may give a call in doubt a new key. */
  public KeyPolicy withoutLateEffects() {
    return new KeyPolicy(
        header, lifetime, sharedByHosts, false, true, credentialParameters, account);
  }

  /**
   * Adds query parameters that only prove who is calling, such as a signature or its time. With
   * {@link Service#withAccount} they may change in a repeat. No other may.
   */
  public KeyPolicy withCredentialParameters(String... names) {
    return new KeyPolicy(
        header,
        lifetime,
        sharedByHosts,
        lateEffects,
        failuresAreFinal,
        inLowerCase(credentialParameters, names),
        account);
  }

  KeyPolicy withAccount(@Nullable String account) {
    return new KeyPolicy(
        header,
        lifetime,
        sharedByHosts,
        lateEffects,
        failuresAreFinal,
        credentialParameters,
        account);
  }

  /** This policy, with each part that it does not declare taken from an earlier one. */
  KeyPolicy over(KeyPolicy earlier) {
    KeyPolicy ofFailures = lateEffects || failuresAreFinal ? this : earlier;
    return new KeyPolicy(
        header == null ? earlier.header : header,
        lifetime == null ? earlier.lifetime : lifetime,
        sharedByHosts || earlier.sharedByHosts,
        ofFailures.lateEffects,
        ofFailures.failuresAreFinal,
        credentialParameters.containsAll(DEFAULT.credentialParameters)
            ? inLowerCase(credentialParameters, earlier.credentialParameters.toArray(String[]::new))
            : credentialParameters,
        account == null ? earlier.account : account);
  }

  private static Set<String> inLowerCase(Set<String> names, String... more) {
    return Stream.concat(names.stream(), Stream.of(more))
        .map(name -> name.toLowerCase(Locale.ROOT))
        .collect(Collectors.toUnmodifiableSet());
  }
}
