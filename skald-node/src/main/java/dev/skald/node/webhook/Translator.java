package dev.skald.node.webhook;

import dev.skald.api.Delivery;
import dev.skald.api.Delivery.Source;
import dev.skald.api.Webhook;
import dev.skald.core.request.Offer;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.webhook.RouteNames;
import dev.skald.core.webhook.WebhookEvent;
import dev.skald.core.webhook.WebhookEvent.Stop;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Codec;
import dev.skald.model.json.DeclaredCharset;
import dev.skald.model.json.Json;
import dev.skald.model.json.OutsideJson;
import dev.skald.node.http.Answer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns one webhook's HTTP requests into the core's, by running the application's code. */
final class Translator<E> {
  private static final Logger LOG = LoggerFactory.getLogger(Translator.class);

  /** What to do next about an event. */
  sealed interface Next {}

  record Reply(Answer answer) implements Next {}

  record Deliver(WebhookEvent event) implements Next {}

  private record Body(byte[] bytes, long hash) {}

  private final Webhook<E> webhook;
  private final Catalog catalog;
  private final String sender;
  private final RouteNames names;
  private final long build;

  Translator(Webhook<E> webhook, RouteNames names, Catalog catalog, long build) {
    this.build = build;
    this.webhook = webhook;
    this.catalog = catalog;
    sender = Offer.CALLER + webhook.name();
    this.names = names;
  }

  /** Throws what the mapping throws, or IllegalArgumentException if its result can't be sent. */
  Next translate(UnaryOperator<String> header, byte[] body, Instant now) {
    if (!isSigned(header, body, now)) {
      return new Reply(Answer.problem(401, "The signature is missing, wrong or stale"));
    }
    Class<E> type = webhook.bodyType();
    E event;
    byte[] json = body;
    try {
      if (type == byte[].class) {
        event = type.cast(body);
      } else {
        json = DeclaredCharset.inUnicode(body, header.apply("Content-Type"));
        event = OutsideJson.read(json, type);
      }
    } catch (BadJsonException e) {
      return isIgnored(json)
          ? new Deliver(eventOf(Delivery.ignore()))
          : new Reply(Answer.problem(400, String.valueOf(e.getMessage())));
    }
    if (event == null) {
      return new Reply(Answer.problem(400, "The body must not be null"));
    }
    Delivery delivery = webhook.mapping().apply(event);
    try {
      return new Deliver(eventOf(delivery));
    } catch (BadJsonException e) {
      return new Reply(Answer.problem(400, "Its delivery is unfit. " + e.getMessage()));
    }
  }

  /** One record may stand for all kinds of event, and those that are ignored lack its fields. */
  private boolean isIgnored(byte[] unfit) {
    try {
      return webhook.mapping().apply(Json.read(unfit, webhook.bodyType()))
          instanceof Delivery.Ignore;
    } catch (RuntimeException unusable) {
      return false;
    }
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

  private WebhookEvent eventOf(Delivery whole) {
    List<Delivery> deliveries = flatten(whole).toList();
    List<Stop> stops = new ArrayList<>();
    for (Delivery delivery : deliveries) {
      try {
        stops.add(stopOf(delivery, stops.size() == deliveries.size() - 1));
      } catch (IllegalArgumentException | BadJsonException e) {
        if (stops.isEmpty()) {
          throw e;
        }
        String why = "A fallback can't be sent. " + e.getMessage();
        stops.add(new WebhookEvent.Unsendable(Response.problem(ResultCode.FAILED, why)));
        break;
      }
    }
    return new WebhookEvent(webhook.name(), names, sourceOf(deliveries), build, stops);
  }

  /** With no id, a repeat that a later build sends elsewhere would count again. */
  private static @Nullable Source sourceOf(List<Delivery> deliveries) {
    for (Delivery delivery : deliveries) {
      if (delivery instanceof Delivery.Call call) {
        return checked(call.source());
      } else if (delivery instanceof Delivery.Signal signal && signal.source() != null) {
        return checked(signal.source());
      }
    }
    if (deliveries.getFirst() instanceof Delivery.Ignore) {
      return null;
    }
    throw new IllegalArgumentException(
        "The event has no id, so a repeat could count twice, and it was not delivered. Give Delivery.signal an eventId and a time");
  }

  private static Source checked(Source source) {
    Address.checkKey("The event's id", source.eventId());
    return source;
  }

  private static Stream<Delivery> flatten(Delivery delivery) {
    return delivery instanceof Delivery.OrElse(var first, var fallback)
        ? Stream.concat(flatten(first), flatten(fallback))
        : Stream.of(delivery);
  }

  private Stop stopOf(Delivery delivery, boolean last) {
    return switch (delivery) {
      case Delivery.Ignore() -> new WebhookEvent.Ignore();
      case Delivery.Signal signal -> toSaga(signal, last);
      case Delivery.Call call -> toObject(call);
      case Delivery.OrElse unused -> throw new IllegalStateException("it has been flattened");
    };
  }

  /** A signal that was kept for later would miss its fallback if the saga never came to use it. */
  private Stop toSaga(Delivery.Signal signal, boolean mayBeEarly) {
    if (signal.source() != null) {
      checked(signal.source());
    }
    String type = signal.saga().name();
    SagaModel plan = catalog.saga(type, signal.saga().version());
    if (plan == null || !plan.saga().exposed()) {
      throw new IllegalArgumentException(type + " must be in the application, and not internal");
    }
    Body body = bodyOf(plan.codecFor(signal.name(), signal.value()), signal.value());
    var request =
        new Request.Signal(
            address(type, signal.id()),
            signal.name(),
            body.bytes(),
            sender,
            mayBeEarly,
            signal.saga().version(),
            null,
            null);
    return new WebhookEvent.ToSaga(request, body.hash());
  }

  private Stop toObject(Delivery.Call call) {
    Handler handler = catalog.handlerOf(call.message());
    String eventId = checked(call.source()).eventId();
    Address object = address(handler.owner(), call.key());
    Body body = bodyOf(handler.codec(), call.message());
    // Journals show this key. The ledger, and not the key, tells a repeat.
    String idempotencyKey = sender + ":" + handler.name() + ":" + eventId;
    var request =
        new Request.Invoke(object, handler.name(), body.bytes(), idempotencyKey, "", "", sender);
    return new WebhookEvent.ToObject(request, body.hash());
  }

  /** A stored value carries its migrations' count, and every field. */
  private static Body bodyOf(Codec<Object> codec, @Nullable Object value) {
    Object sent = asFromClient(codec, value);
    return new Body(codec.toStore(sent), codec.hash(sent));
  }

  /** Checks a value as a client's, and gives what its JSON reads as, unless that loses a part. */
  private static @Nullable Object asFromClient(Codec<Object> codec, @Nullable Object value) {
    try {
      return codec.fromClient(codec.toNode(value));
    } catch (IllegalArgumentException maskedOrRounded) {
      return value;
    }
  }

  private Address address(String type, @Nullable String key) {
    if (key == null) {
      throw new IllegalArgumentException("The key or id of its " + type + " is null");
    }
    Address.checkKey("A key or an id", key);
    return catalog.address(type, key);
  }
}
