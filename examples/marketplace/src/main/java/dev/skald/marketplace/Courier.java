package dev.skald.marketplace;

import dev.skald.api.Attempt;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Refusal;
import java.net.URI;

/** A courier that stores its answer to each idempotency key, a 422 included. */
public record Courier(URI endpoint) {
  /** Books a delivery, and gives its tracking number. It has no undo. */
  public record Book(String address) implements HttpAction<Courier, String> {
    @Override
    public Http.Request request(Courier courier, Attempt attempt) {
      return Http.post(courier.endpoint.resolve("/deliveries"), this);
    }

    @Override
    public String read(Http.Response answer) throws Refusal {
      return switch (answer.status()) {
        case 200 -> answer.json(String.class);
        case 422 -> throw Refusal.keyChecked(answer.json(String.class));
        default -> throw answer.retryLater();
      };
    }
  }
}
