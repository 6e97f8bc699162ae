package dev.skald.core.webhook;

import dev.skald.core.request.Itinerary;
import dev.skald.core.request.Offer;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * An event's offers to the receivers of one itinerary. No earlier offer of its route was taken.
 *
 * @param route the webhook that began it
 * @param first the number of its first offer
 */
public record OfferSequence(String route, int first, Itinerary itinerary) {
  static OfferSequence read(Input in) {
    return new OfferSequence(in.string(), in.varint(), Itinerary.read(in));
  }

  Output writeTo(Output out) {
    return itinerary.writeTo(out.string(route).varint(first));
  }

  int end() {
    return first + itinerary.receivers().size();
  }

  Offer offer(String eventId, int position) {
    return new Offer(route, eventId, first + position);
  }
}
