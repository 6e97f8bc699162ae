package dev.skald.core.webhook;

import dev.skald.api.Delivery.Source;
import dev.skald.core.request.Fallback;
import dev.skald.core.request.Itinerary;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A provider's event, as one build has translated it.
 *
 * @param source that of its first delivery that names it, even if that can't be sent. Only an event
 *     that is ignored may have none.
 * @param build tells this build's function from any other's
 * @param stops what to try, each only if the one before is turned down
 */
public record WebhookEvent(
    String route, RouteNames names, @Nullable Source source, long build, List<Stop> stops) {
  /** One delivery. */
  public sealed interface Stop {}

  public record ToSaga(Request.Signal signal, long valueHash) implements Stop {}

  public record ToObject(Request.Invoke call, long valueHash) implements Stop {}

  public record Ignore() implements Stop {}

  /** A delivery that can't be sent, which matters only if it is reached. */
  public record Unsendable(Response answer) implements Stop {}

  String id() {
    return Objects.requireNonNull(source).eventId();
  }

  /** The shard that has an event's round also takes the offer to ignore it. */
  int home() {
    return Request.OpenEvent.hashOf(id());
  }

  /** What a saga keeps with the signal at that position. It can send a call, and nothing else. */
  @Nullable Fallback fallbackAfter(int position) {
    Stop next = position + 1 < stops.size() ? stops.get(position + 1) : null;
    if (next instanceof ToObject stop) {
      return new Fallback(stop.call().address(), stop.call().handler(), stop.call().body());
    }
    return next instanceof Ignore ? null : Fallback.OPERATOR;
  }

  Itinerary itinerary() {
    List<Integer> receivers = new ArrayList<>();
    Output sent = new Output(256);
    for (Stop stop : stops) {
      switch (stop) {
        case ToSaga(var signal, var value) -> {
          receivers.add(signal.hash());
          signal.address().writeTo(sent).string(signal.name()).i64(value);
        }
        case ToObject(var call, var value) -> {
          receivers.add(call.hash());
          call.address().writeTo(sent).string(call.handler()).i64(value);
        }
        case Ignore() -> receivers.add(home());
        case Unsendable unused -> {}
      }
    }
    return new Itinerary(receivers, build, (int) Bytes.hash(sent.array(), 0, sent.size()));
  }
}
