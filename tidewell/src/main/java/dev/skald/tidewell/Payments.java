package dev.skald.tidewell;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Refusal;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** The payment provider. An answer that is not handled here settles nothing, and is retried. */
public record Payments(List<Endpoint> endpoints) {
  /** One machine of the provider. It knows only the keys and charges that were sent to it. */
  public record Endpoint(URI charges, URI refunds) {
    static Endpoint at(URI address) {
      String base = address.toString().replaceFirst("/+$", "");
      return new Endpoint(URI.create(base + "/v1/charges"), URI.create(base + "/v1/refunds"));
    }
  }

  /** The provider at that base address. */
  public static Payments at(URI provider) {
    return at(List.of(provider));
  }

  /** A provider on several machines. The list must not change while a charge is under way. */
  static Payments at(List<URI> machines) {
    return new Payments(machines.stream().map(Endpoint::at).toList());
  }

  private Endpoint endpointFor(String reference) {
    return endpoints.get(Math.floorMod(reference.hashCode(), endpoints.size()));
  }

  /** Charges a card, with the charge's id as its result. Its undo is a refund. */
  public record Charge(String reference, long amount, String card)
      implements HttpAction<Payments, String>, ExternalStep<Payments, String> {
    @Override
    public Http.Request request(Payments payments, Attempt attempt) {
      return Http.post(payments.endpointFor(reference).charges, this);
    }

    @Override
    public String read(Http.Response answer) throws Refusal {
      return switch (answer.status()) {
        case 200 -> answer.json(Receipt.class).id;
        // The provider keeps this answer under the key, so it speaks for every attempt.
        case 402 -> throw Refusal.keyChecked("the card was declined");
        default -> throw answer.retryLater();
      };
    }

    @Override
    public CompletionStage<?> undo(Payments payments, String chargeId, Attempt attempt) {
      return attempt.http(
          Http.post(payments.endpointFor(reference).refunds, new Refund(chargeId)),
          answer ->
              switch (answer.status()) {
                case 200 -> chargeId;
                // Anything on the way can answer 400, so only the provider's own code counts.
                case 400 -> {
                  if (!"already_refunded".equals(answer.json(Problem.class).code)) {
                    throw answer.retryLater();
                  }
                  yield chargeId;
                }
                case 404 -> throw new Refusal("the provider has no charge " + chargeId);
                default -> throw answer.retryLater();
              });
    }
  }

  record Refund(String charge) {}

  record Problem(@Nullable String code) {}

  record Receipt(String id) {
    Receipt {
      requireNonNull(id, "the provider's answer has no id");
    }
  }
}
