package dev.skald.core.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Bytes;
import java.util.List;

/**
 * Whose part of a crowded queue a group of requests takes. It is worked out only while something is
 * crowded, and without any of the application's code.
 *
 * @param token the name of the client's token
 * @param key a hash of the key that a start's plan names, or else of the object or saga
 */
public record Share(String token, long key) {
  /** All of a token's batches to several objects have this key, so they give way to other calls. */
  static final long BATCHES = Long.MIN_VALUE;

  public static Share of(List<Request> requests, Catalog catalog) {
    Request first = requests.getFirst();
    for (int i = 1; i < requests.size(); i++) {
      if (requests.get(i).hash() != first.hash()) {
        return new Share(first.caller(), BATCHES);
      }
    }
    return new Share(first.caller(), keyOf(first, catalog));
  }

  static long keyOf(Request request, Catalog catalog) {
    if (!(request instanceof Request.Addressed addressed)) {
      return request.hash();
    }
    Address address = addressed.address();
    SagaModel plan = request instanceof Request.Start ? catalog.saga(address.type()) : null;
    String named = plan == null ? null : plan.fairnessKey(request.body());
    String key = named == null ? address.key() : named;
    byte[] text = key.getBytes(UTF_8);
    return address.type().hashCode() + Bytes.hash(text, 0, text.length);
  }
}
