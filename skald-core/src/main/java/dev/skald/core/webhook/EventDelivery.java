package dev.skald.core.webhook;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.skald.api.Delivery.Source;
import dev.skald.core.request.Itinerary;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Offer;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.webhook.WebhookEvent.Ignore;
import dev.skald.core.webhook.WebhookEvent.ToObject;
import dev.skald.core.webhook.WebhookEvent.ToSaga;
import dev.skald.core.webhook.WebhookEvent.Unsendable;
import dev.skald.model.deploy.KeptKeys;
import dev.skald.model.json.Json;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one copy of an event to its receivers.
 *
 * <p>It first learns the event's latest {@link OfferSequence}. If that has the same receivers and
 * messages, it makes the sequence's offers in turn, and each gets the verdict that it got before.
 * Otherwise it withdraws them all, and begins another sequence only if none had been taken.
 *
 * <p>A shard can lose its verdicts when a node is assumed lost. So before the first offer is made,
 * the later receivers are asked whether they have taken theirs.
 *
 * <p>Each name that the webhook may have had can have a sequence too. Their offers are withdrawn
 * before any is made.
 *
 * <p>An event from before the ledger may have been delivered with no sequence, so it gets no offer.
 */
public final class EventDelivery {
  private static final Response DELIVERED = outcome("delivered");
  private static final Response IGNORED = outcome("ignored");
  private static final Response TOO_OLD =
      Response.problem(
          ResultCode.CONFLICT,
          "By its date, Skald 0.4.0 may have delivered the event. Settle it by hand, or declare with drainedWebhook the latest date that that release took");

  /** Couriers of two builds can withdraw each other's offers. */
  private static final int MOST_SEQUENCES = 3;

  private final WebhookEvent event;
  private final BiConsumer<Request, Consumer<Response>> core;
  private final Consumer<Response> done;

  private int sequences;
  private boolean beforeLedger;
  private boolean canCheckOffers;

  public EventDelivery(
      WebhookEvent event, BiConsumer<Request, Consumer<Response>> core, Consumer<Response> done) {
    this.event = event;
    this.core = core;
    this.done = response -> done.accept(forProvider(response));
  }

  /** A provider that follows Standard Webhooks disables an endpoint that answers 410. */
  private static Response forProvider(Response response) {
    return response.code() == ResultCode.GONE
        ? Response.problem(
            ResultCode.CONFLICT, Json.tree(response.body()).path("detail").asString(""))
        : response;
  }

  /** Delivers the event. {@code drainedAt} stands in for the time at which the ledger began. */
  public void start(KeptKeys keys, boolean writesFormat7, @Nullable Instant drainedAt) {
    canCheckOffers = writesFormat7;
    Source source = event.source();
    if (source == null) {
      done.accept(IGNORED);
    } else if (keys.until() == KeptKeys.UNKNOWN) {
      done.accept(Response.problem(ResultCode.UNKNOWN, "This node has not heard from its cluster"));
    } else {
      Instant began = requireNonNullElse(drainedAt, Instant.ofEpochMilli(keys.until()));
      beforeLedger = keys.until() != 0 && !source.created().isAfter(began);
      open(0);
    }
  }

  private void open(int settledBelow) {
    if (++sequences > MOST_SEQUENCES) {
      done.accept(Response.problem(ResultCode.UNKNOWN, "Another build is delivering that event"));
      return;
    }
    Itinerary own = event.itinerary();
    ask(
        new Request.OpenEvent(event.id(), event.route(), event.names().others(), own, settledBelow),
        response -> {
          List<OfferSequence> all =
              List.of(requireNonNull(Json.read(response.body(), OfferSequence[].class)));
          OfferSequence sequence = all.getFirst();
          Itinerary stored = sequence.itinerary();
          if (beforeLedger) {
            withdraw(ownFirst(all), 0, () -> done.accept(TOO_OLD), done);
          } else if (stored.receivers().equals(own.receivers())
              && stored.messages() == own.messages()
              && isOwn(sequence.route())) {
            withdraw(
                all.subList(1, all.size()),
                0,
                () -> visitIfUntaken(sequence, 1),
                unused -> reopen(all));
          } else {
            reopen(all);
          }
        });
  }

  /** Begins a sequence in place of the first, unless an offer of any of these has been taken. */
  private void reopen(List<OfferSequence> all) {
    withdraw(ownFirst(all), 0, () -> open(all.getFirst().end()), done);
  }

  private List<OfferSequence> ownFirst(List<OfferSequence> all) {
    return all.stream().sorted(Comparator.comparing(sequence -> !isOwn(sequence.route()))).toList();
  }

  /** Makes the first offer, unless one from that position on has been taken. */
  private void visitIfUntaken(OfferSequence sequence, int position) {
    List<Integer> receivers = sequence.itinerary().receivers();
    if (position >= receivers.size() || !canCheckOffers) {
      visit(sequence, 0);
      return;
    }
    int receiver = receivers.get(position);
    core.accept(
        new Request.CheckOffer(receiver, sequence.offer(event.id(), position)),
        response -> {
          switch (response.code()) {
            case REFUSED -> visitIfUntaken(sequence, position + 1);
            case OK -> done.accept(takenBefore(sequence, receiver));
            default -> done.accept(response);
          }
        });
  }

  private void visit(OfferSequence sequence, int position) {
    Offer offer = sequence.offer(event.id(), position);
    switch (event.stops().get(position)) {
      case Unsendable(var answer) -> done.accept(answer);
      case Ignore() ->
          core.accept(
              new Request.SettleOffer(event.home(), offer, true),
              next(sequence, position, IGNORED, ResultCode.REFUSED));
      case ToSaga stop ->
          core.accept(
              stop.signal().with(offer, event.fallbackAfter(position)),
              next(sequence, position, DELIVERED, ResultCode.CONFLICT));
      case ToObject stop ->
          core.accept(
              stop.call().with(offer), next(sequence, position, DELIVERED, ResultCode.REFUSED));
    }
  }

  private Consumer<Response> next(
      OfferSequence sequence, int position, Response ifTaken, ResultCode turnedDown) {
    return response -> {
      if (response.code().succeeded()) {
        done.accept(ifTaken);
      } else if (response.code() == turnedDown && position + 1 < event.stops().size()) {
        visit(sequence, position + 1);
      } else if (response.code() == ResultCode.OUT_OF_ORDER) {
        reopen(List.of(sequence));
      } else {
        done.accept(response);
      }
    };
  }

  private void withdraw(
      List<OfferSequence> left, int position, Runnable ifUntaken, Consumer<Response> ifTaken) {
    if (left.isEmpty()) {
      ifUntaken.run();
      return;
    }
    OfferSequence sequence = left.getFirst();
    List<Integer> receivers = sequence.itinerary().receivers();
    if (position == receivers.size()) {
      withdraw(left.subList(1, left.size()), 0, ifUntaken, ifTaken);
      return;
    }
    int receiver = receivers.get(position);
    core.accept(
        new Request.SettleOffer(receiver, sequence.offer(event.id(), position), false),
        response -> {
          switch (response.code()) {
            case REFUSED, OUT_OF_ORDER -> withdraw(left, position + 1, ifUntaken, ifTaken);
            case OK -> ifTaken.accept(takenBefore(sequence, receiver));
            default -> done.accept(response);
          }
        });
  }

  private boolean isOwn(String route) {
    return event.names().own().contains(route);
  }

  /** Nothing but the application can say whether that was this event. */
  private static Response takenByUnknown(String route) {
    return Response.problem(
        ResultCode.CONFLICT,
        "The webhook %s, which this build lacks, has delivered that id. Unless it is being added, declare it with renamedWebhook or retiredWebhook"
            .formatted(route));
  }

  private Response takenBefore(OfferSequence sequence, int receiver) {
    if (!isOwn(sequence.route())) {
      return takenByUnknown(sequence.route());
    }
    if (sequence.itinerary().contradicts(event.itinerary())) {
      return Response.problem(
          ResultCode.CONFLICT,
          "The webhook %s has delivered that id as another message, so this had no effect. If it is a second event, give it an id of its own"
              .formatted(sequence.route()));
    }
    return receiver == event.home() ? IGNORED : DELIVERED;
  }

  private void ask(Request request, Consumer<Response> ifOk) {
    core.accept(request, response -> (response.code().succeeded() ? ifOk : done).accept(response));
  }

  private static Response outcome(String word) {
    return Response.ok(new JsonObject().text("outcome", word).toBytes());
  }
}
