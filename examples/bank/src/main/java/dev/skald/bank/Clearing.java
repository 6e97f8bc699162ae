package dev.skald.bank;

import dev.skald.api.Action;
import dev.skald.api.Attempt;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import java.net.URI;
import java.util.concurrent.CompletionStage;

/** The clearing house. It answers each POST with a JSON string, the same for the same key. */
public record Clearing(URI endpoint) {
  /** Returns a new account's number. */
  public record Register(String owner) implements Action<Clearing, String> {
    @Override
    public CompletionStage<String> run(Clearing clearing, Attempt attempt) {
      return clearing.post("/accounts", this, attempt);
    }
  }

  /** Returns the payment's reference. */
  public record Pay(String iban, long amount) implements Action<Clearing, String> {
    @Override
    public CompletionStage<String> run(Clearing clearing, Attempt attempt) {
      return clearing.post("/payments", this, attempt);
    }
  }

  private CompletionStage<String> post(String path, Object body, Attempt attempt) {
    return attempt.http(
        Http.post(endpoint.resolve(path), body).header("Idempotency-Key", attempt.idempotencyKey()),
        answer ->
            switch (answer.status()) {
              case 200 -> answer.json(String.class);
              case 422 -> throw new Refusal("the clearing house declined");
              default -> throw answer.retryLater();
            });
  }
}
