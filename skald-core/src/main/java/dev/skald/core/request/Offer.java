package dev.skald.core.request;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * One receiver's one chance to take a webhook's event. Its shard keeps the verdict for ever.
 *
 * @param route the webhook that began its round
 * @param number counts the event's offers. Each is made only once no earlier one can be taken.
 */
public record Offer(String route, String eventId, int number) {
  /** What a webhook's name follows in a request's caller. No token's name has a colon. */
  public static final String CALLER = "webhook:";

  public static Offer read(Input in) {
    return new Offer(in.string(), in.string(), in.varint());
  }

  /** The offer to the receiver's {@code orElse}. */
  public Offer next() {
    return new Offer(route, eventId, number + 1);
  }

  public Output writeTo(Output out) {
    return out.string(route).string(eventId).varint(number);
  }
}
