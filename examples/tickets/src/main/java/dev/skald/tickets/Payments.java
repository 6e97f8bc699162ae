package dev.skald.tickets;

import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Refusal;
import java.net.URI;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionStage;

/** A card provider that stores its answer to each idempotency key, a 402 included. */
public record Payments(URI endpoint) {
  /** A payment that is not yet captured. It has a URL if the customer must visit their bank. */
  public record Intent(String id, Optional<String> challengeUrl) {}

  /** Asks for the money to be set aside. */
  public record Authorize(String sale, String card, long cents)
      implements HttpAction<Payments, Intent>, ExternalStep<Payments, Intent> {
    @Override
    public Http.Request request(Payments payments, Attempt attempt) {
      return Http.post(payments.endpoint.resolve("/intents"), this);
    }

    @Override
    public Intent read(Http.Response answer) throws Refusal {
      return accepted(answer, "the card was declined").json(Intent.class);
    }

    @Override
    public CompletionStage<?> undo(Payments payments, Intent intent, Attempt attempt) {
      return payments.reverse(intent.id, "cancel", attempt);
    }
  }

  /** Takes the money, and gives the intent's id. The provider refuses unless the bank agreed. */
  public record Capture(String intent)
      implements HttpAction<Payments, String>, ExternalStep<Payments, String> {
    @Override
    public Http.Request request(Payments payments, Attempt attempt) {
      return payments.post(intent, "capture");
    }

    @Override
    public String read(Http.Response answer) throws Refusal {
      return accepted(answer, "the bank did not approve").json(Intent.class).id;
    }

    @Override
    public CompletionStage<?> undo(Payments payments, String captured, Attempt attempt) {
      return payments.reverse(intent, "refund", attempt);
    }
  }

  private Http.Request post(String intent, String verb) {
    return Http.post(endpoint.resolve("/intents/" + intent + "/" + verb), Map.of());
  }

  private CompletionStage<?> reverse(String intent, String verb, Attempt attempt) {
    return attempt.http(
        post(intent, verb), answer -> accepted(answer, "could not " + verb).status());
  }

  private static Http.Response accepted(Http.Response answer, String refusal) throws Refusal {
    return switch (answer.status()) {
      case 200 -> answer;
      case 402 -> throw Refusal.keyChecked(refusal);
      default -> throw answer.retryLater();
    };
  }
}
