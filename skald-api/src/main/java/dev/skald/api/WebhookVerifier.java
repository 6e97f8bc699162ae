package dev.skald.api;

import java.time.Instant;
import java.util.function.UnaryOperator;

/** Checks that a webhook's request comes from its provider. Several threads may call it at once. */
@FunctionalInterface
public interface WebhookVerifier {
  /**
   * Whether the request's signature is right and recent.
   *
   * @param header gives a header's values, joined by commas, or the empty string if it has none
   * @param body the bytes as they were sent
   */
  boolean verify(UnaryOperator<String> header, byte[] body, Instant now);

  /**
   * Accepts a {@code Stripe-Signature} that one of the secrets made within five minutes of now.
   *
   * @param secrets as Stripe shows them, with their {@code whsec_}
   */
  static WebhookVerifier stripe(String... secrets) {
    return HmacSignatures.stripe(secrets);
  }

  /**
   * Accepts a Standard Webhooks signature of the symmetric kind, {@code v1}, that one of the
   * secrets made within five minutes of now.
   *
   * @param secrets in Base64, with or without {@code whsec_}
   */
  static WebhookVerifier standard(String... secrets) {
    return HmacSignatures.standard(secrets);
  }
}
