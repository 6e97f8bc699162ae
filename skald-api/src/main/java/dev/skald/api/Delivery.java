package dev.skald.api;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What a webhook's event becomes. Deliveries are values, which a test can compare. */
public sealed interface Delivery {
  /** Gives a saga a signal, once for each {@code eventId}. See {@link #call} for the last two. */
  static Delivery signal(
      Saga<?, ?> saga,
      @Nullable String id,
      String name,
      @Nullable Object value,
      String eventId,
      Instant created) {
    return new Signal(saga, id, name, value, new Source(eventId, created));
  }

  /**
   * The same, for an event that is named by another delivery in its {@link #orElse} chain. If none
   * names it, the event is not delivered, and the provider gets 500.
   */
  static Delivery signal(
      Saga<?, ?> saga, @Nullable String id, String name, @Nullable Object value) {
    return new Signal(saga, id, name, value, null);
  }

  /**
   * Sends an event to the object with that key, once for each {@code eventId}. Leave {@link
   * Exposed} off it, or clients can send it with no signature.
   *
   * @param key if it is missing, the webhook fails only when it comes to this delivery
   * @param eventId names what happened. All of the provider's reports of that have it, and no other
   *     event of this webhook does.
   * @param created when the provider made the event, and not when it sent this copy. It tells
   *     whether an earlier release of Skald may have had the event.
   */
  static Delivery call(Event<?> message, @Nullable String key, String eventId, Instant created) {
    return new Call(message, key, new Source(eventId, created));
  }

  /** The same for a command, whose result the provider is not shown. */
  static Delivery call(
      Command<?, ?> message, @Nullable String key, String eventId, Instant created) {
    return new Call(message, key, new Source(eventId, created));
  }

  /** Acknowledges the event, and does nothing. */
  static Delivery ignore() {
    return new Ignore();
  }

  /**
   * Makes {@code fallback} if this delivery is turned down for good: its handler refuses, or its
   * saga can no longer take the signal.
   */
  default Delivery orElse(Delivery fallback) {
    return new OrElse(this, fallback);
  }

  /** The provider's event, as the application names and dates it. */
  record Source(String eventId, Instant created) {
    public Source {
      requireNonNull(eventId, "The event's id is null");
      requireNonNull(created, "The event's time is null");
    }
  }

  /** Made by {@code signal}. */
  record Signal(
      Saga<?, ?> saga,
      @Nullable String id,
      String name,
      @Nullable Object value,
      @Nullable Source source)
      implements Delivery {}

  /** Made by {@code call}. */
  record Call(Message<?> message, @Nullable String key, Source source) implements Delivery {}

  /** Made by {@link #ignore}. */
  record Ignore() implements Delivery {}

  /** Made by {@link #orElse}. */
  record OrElse(Delivery first, Delivery fallback) implements Delivery {}
}
