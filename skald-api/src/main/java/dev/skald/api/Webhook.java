package dev.skald.api;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The route {@code POST /v1/webhooks/NAME}, as {@link App#webhook} declares it.
 *
 * @param drainedAt what {@link App#drainedWebhook} has declared, or null
 */
public record Webhook<E>(
    String name,
    WebhookVerifier verifier,
    Class<E> bodyType,
    Function<? super E, Delivery> mapping,
    @Nullable Instant drainedAt) {
  /** A route that the application no longer has. {@code renamedTo} is null if it was retired. */
  public record Former(String name, @Nullable String renamedTo) {
    public Former {
      Names.check("webhook", name);
    }
  }

  public Webhook {
    Names.check("webhook", name);
    requireNonNull(verifier, "verifier");
    requireNonNull(bodyType, "bodyType");
    requireNonNull(mapping, "mapping");
  }

  Webhook<E> drained(Instant at) {
    return new Webhook<>(name, verifier, bodyType, mapping, requireNonNull(at, "at"));
  }
}
