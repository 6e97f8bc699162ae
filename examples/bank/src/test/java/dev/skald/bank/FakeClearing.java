package dev.skald.bank;

import dev.skald.api.Http;
import dev.skald.testkit.FakeRequest;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.FakeService;
import java.util.HashMap;
import java.util.Map;

/** A clearing house that acts once for each idempotency key. */
final class FakeClearing implements FakeService {
  private final Map<String, String> answers = new HashMap<>();
  long paid;
  boolean down;

  @Override
  public Http.Response answer(FakeRequest request) {
    if (down) {
      return FakeResponse.status(503);
    }
    String key = request.header("Idempotency-Key").orElseThrow();
    if (!answers.containsKey(key)) {
      boolean payment = request.path().equals("/payments");
      paid += payment ? request.json(Clearing.Pay.class).amount() : 0;
      answers.put(key, (payment ? "ref-" : "no-") + answers.size());
    }
    return FakeResponse.json(200, answers.get(key));
  }
}
