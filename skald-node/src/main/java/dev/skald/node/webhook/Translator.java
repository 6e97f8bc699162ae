package dev.skald.node.webhook;

import dev.skald.api.Delivery;
import dev.skald.api.Webhook;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.deploy.KeptKeys;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import dev.skald.node.http.Answer;
import java.time.Instant;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns one webhook's HTTP requests into the core's, by running the application's code. */
final class Translator<E> {
  private static final Logger LOG = LoggerFactory.getLogger(Translator.class);

  /** What to do next about an event. */
  sealed interface Next {}

  record Reply(Answer answer) implements Next {}

  /** {@code turnedDown} is the result after which no copy of the request can take effect. */
  record Submit(Request.Addressed request, ResultCode turnedDown, @Nullable Next fallback)
      implements Next {}

  private final Webhook<E> webhook;
  private final Catalog catalog;
  private final String sender;
  private final Supplier<KeptKeys> keys;

  Translator(Webhook<E> webhook, Catalog catalog, Supplier<KeptKeys> keys) {
    this.webhook = webhook;
    this.catalog = catalog;
    sender = "webhook:" + webhook.name();
    this.keys = keys;
  }

  /** Throws what the mapping throws, or IllegalArgumentException if its result can't be sent. */
  Next translate(UnaryOperator<String> header, byte[] body, Instant now) {
    if (!isSigned(header, body, now)) {
      return new Reply(Answer.problem(401, "The signature is missing, wrong or stale"));
    }
    Class<E> type = webhook.bodyType();
    E event;
    try {
      event = type == byte[].class ? type.cast(body) : Json.read(body, type);
    } catch (BadJsonException e) {
      return new Reply(Answer.problem(400, String.valueOf(e.getMessage())));
    }
    return event == null
        ? new Reply(Answer.problem(400, "The body must not be null"))
        : next(webhook.mapping().apply(event), null, now);
  }

  private boolean isSigned(UnaryOperator<String> header, byte[] body, Instant now) {
    try {
      return webhook.verifier().verify(header, body, now);
    } catch (RuntimeException e) {
      // Anyone can send a header that a verifier can't parse, and must not fill the log with it.
      LOG.debug("The verifier of the webhook {} threw", webhook.name(), e);
      return false;
    }
  }

  private Next next(Delivery delivery, @Nullable Next fallback, Instant now) {
    return switch (delivery) {
      case Delivery.Ignore() -> new Reply(Answer.json(Map.of("outcome", "ignored")));
      case Delivery.OrElse(var first, var second) -> next(first, next(second, fallback, now), now);
      case Delivery.Signal signal ->
          new Submit(request(signal, fallback == null), ResultCode.CONFLICT, fallback);
      case Delivery.Call call -> ifRepeatWouldShow(call, fallback, now);
    };
  }

  /** A twentieth of the retention is left over, for clocks' errors and the way to the shard. */
  private Next ifRepeatWouldShow(Delivery.Call call, @Nullable Next fallback, Instant now) {
    KeptKeys kept = keys.get();
    long retention = kept.retentionMillis();
    if (retention == 0) {
      return new Reply(Answer.problem(503, "This node has not yet learned which keys are kept"));
    }
    if (call.created().isAfter(now.plusMillis(retention / 20))) {
      return new Reply(
          Answer.problem(400, "The event is dated in the future, at " + call.created()));
    }
    long oldest = Math.max(kept.from(), now.toEpochMilli() - retention / 10 * 9);
    return call.created().isBefore(Instant.ofEpochMilli(oldest))
        ? new Reply(Answer.problem(410, "The event is too old to tell if it has come before"))
        : new Submit(request(call), ResultCode.REFUSED, fallback);
  }

  /** A signal that was kept for later would miss its fallback if the saga never came to use it. */
  private Request.Signal request(Delivery.Signal signal, boolean mayBeEarly) {
    String type = signal.saga().name();
    SagaModel plan = catalog.saga(type, signal.saga().version());
    if (plan == null || !plan.saga().exposed()) {
      throw new IllegalArgumentException(type + " must be in the application, and not internal");
    }
    plan.codecFor(signal.name(), signal.value());
    return new Request.Signal(
        address(type, signal.id()),
        signal.name(),
        Json.writeRequest(signal.value()),
        sender,
        mayBeEarly);
  }

  private Request.Call request(Delivery.Call call) {
    Handler handler = catalog.handlerOf(call.message());
    if (!handler.exposed()) {
      throw new IllegalArgumentException(
          handler.type().getName() + " must be marked @Exposed for a webhook to send it");
    }
    Address.checkKey("The event's id", call.eventId());
    Address object = address(handler.owner(), call.key());
    byte[] body = Json.writeRequest(call.message());
    // With the handler's name, a fallback to the same object does not meet the refusal's key.
    String idempotencyKey = sender + ":" + handler.name() + ":" + call.eventId();
    return new Request.Call(object, handler.name(), body, idempotencyKey, "", "", sender);
  }

  private static Address address(String type, String key) {
    Address.checkKey("A key or an id", key);
    return new Address(type, key);
  }
}
