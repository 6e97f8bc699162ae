package dev.skald.bank;

import dev.skald.api.Attempt;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Refusal;
import java.net.URI;

/**
 * The clearing house. It keeps its answer to each idempotency key: 200 with a JSON string, or 402
 * if it declines. Any other answer, such as 422 for a request that is still in progress, says
 * nothing of what became of an earlier attempt.
 */
public record Clearing(URI endpoint) {
  /** Returns a new account's number. */
  public record Register(String owner) implements HttpAction<Clearing, String> {
    @Override
    public Http.Request request(Clearing clearing, Attempt attempt) {
      return Http.post(clearing.endpoint.resolve("/accounts"), this);
    }

    @Override
    public String read(Http.Response answer) throws Refusal {
      return textOf(answer);
    }
  }

  /** Returns the payment's reference. */
  public record Pay(String iban, long amount) implements HttpAction<Clearing, String> {
    @Override
    public Http.Request request(Clearing clearing, Attempt attempt) {
      return Http.post(clearing.endpoint.resolve("/payments"), this);
    }

    @Override
    public String read(Http.Response answer) throws Refusal {
      return textOf(answer);
    }
  }

  private static String textOf(Http.Response answer) throws Refusal {
    return switch (answer.status()) {
      case 200 -> answer.json(String.class);
      case 402 -> throw Refusal.keyChecked("the clearing house declined");
      default -> throw answer.retryLater();
    };
  }
}
