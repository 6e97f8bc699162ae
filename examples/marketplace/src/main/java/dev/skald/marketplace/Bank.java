package dev.skald.marketplace;

import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Refusal;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.CompletionStage;

/** A bank that stores its answer to each idempotency key, a 402 included. */
public record Bank(URI endpoint) {
  private static final long MOST_CENTS = 1_000_000_000;

  /** Takes money from a card, and gives a receipt. */
  public record Charge(String card, long cents)
      implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
    @Override
    public Http.Request request(Bank bank, Attempt attempt) {
      return Http.post(bank.endpoint.resolve("/charges"), this);
    }

    @Override
    public String read(Http.Response answer) throws Refusal {
      return receipt(answer);
    }

    @Override
    public CompletionStage<?> undo(Bank bank, String receipt, Attempt attempt) {
      return bank.reverse(receipt, attempt);
    }
  }

  /** Sends money to a seller's account, and gives a receipt. */
  public record Transfer(String account, long cents)
      implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
    @Override
    public Http.Request request(Bank bank, Attempt attempt) {
      return Http.post(bank.endpoint.resolve("/transfers"), this);
    }

    @Override
    public String read(Http.Response answer) throws Refusal {
      return receipt(answer);
    }

    @Override
    public CompletionStage<?> undo(Bank bank, String receipt, Attempt attempt) {
      return bank.reverse(receipt, attempt);
    }
  }

  static void checkAmount(long cents) {
    if (cents < 1 || cents > MOST_CENTS) {
      throw new IllegalArgumentException("cents must be from 1 to " + MOST_CENTS);
    }
  }

  private CompletionStage<?> reverse(String receipt, Attempt attempt) {
    return attempt.http(
        Http.post(endpoint.resolve("/reversals"), Map.of("receipt", receipt)), Bank::receipt);
  }

  private static String receipt(Http.Response answer) throws Refusal {
    return switch (answer.status()) {
      case 200 -> answer.json(String.class);
      case 402 -> throw Refusal.keyChecked(answer.json(String.class));
      default -> throw answer.retryLater();
    };
  }
}
