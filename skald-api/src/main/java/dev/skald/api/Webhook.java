package dev.skald.api;

import static java.util.Objects.requireNonNull;

import java.util.function.Function;

/** The route {@code POST /v1/webhooks/NAME}, as {@link App#webhook} declares it. */
public record Webhook<E>(
    String name,
    WebhookVerifier verifier,
    Class<E> bodyType,
    Function<? super E, Delivery> mapping) {
  public Webhook {
    Names.check("webhook", name);
    requireNonNull(verifier, "verifier");
    requireNonNull(bodyType, "bodyType");
    requireNonNull(mapping, "mapping");
  }
}
