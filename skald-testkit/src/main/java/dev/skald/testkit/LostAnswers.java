package dev.skald.testkit;

import dev.skald.api.Http;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Loses the first 2xx answer under each idempotency key, so that every action is repeated after its
 * request has had its effect. The repeat is given that answer, as a real service would give it.
 */
final class LostAnswers {
  private record Key(String host, String key) {}

  private final Set<Key> lostOnce = new HashSet<>();
  private final Map<Key, Http.Response> owed = new HashMap<>();

  Http.Response answer(FakeService service, FakeRequest request, String key) throws Exception {
    Key id = new Key(String.valueOf(request.sent().uri().getRawAuthority()), key);
    Http.Response kept = owed.remove(id);
    if (kept != null) {
      return kept;
    }
    Http.Response answer = service.answer(request);
    if (answer.status() / 100 != 2 || !lostOnce.add(id)) {
      return answer;
    }
    owed.put(id, answer);
    throw new IOException("the test kit loses each answer once, unless you call sim.keepAnswers()");
  }
}
