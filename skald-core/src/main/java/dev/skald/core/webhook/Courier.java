package dev.skald.core.webhook;

import static java.util.Objects.requireNonNull;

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
import dev.skald.model.catalog.Address;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.deploy.KeptKeys;
import dev.skald.model.json.Json;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Takes one copy of an event to its receivers.
 *
 * <p>It first learns the event's latest {@link Round}. If that has the same receivers and messages,
 * it makes the round's offers in turn, and each gets the verdict that it got before. Otherwise it
 * withdraws them all, and begins another round only if none had been taken.
 *
 * <p>Each name that the webhook may have had can have a round too. Their offers are withdrawn
 * before any is made.
 */
public final class Courier {
  private static final Response DELIVERED = outcome("delivered");
  private static final Response IGNORED = outcome("ignored");
  private static final Response TOO_OLD =
      Response.problem(ResultCode.GONE, "The event is too old to tell if it has come before");

  /** Couriers of two builds can withdraw each other's offers. */
  private static final int MOST_ROUNDS = 3;

  private final WebhookEvent event;
  private final Agreement agreement;
  private final Instant now;
  private final BiConsumer<Request, Consumer<Response>> core;
  private final Consumer<Response> done;

  /** How many of the event's calls each object has refused under clients' keys. */
  private final Map<Address, Integer> refusals = new HashMap<>();

  private int rounds;

  /** Whether the keys of its calls may have expired. */
  private boolean tooOld;

  public Courier(
      WebhookEvent event,
      Agreement agreement,
      Instant now,
      BiConsumer<Request, Consumer<Response>> core,
      Consumer<Response> done) {
    this.event = event;
    this.agreement = agreement;
    this.now = now;
    this.core = core;
    this.done = done;
  }

  public void start() {
    if (event.eventId() == null || agreement.format() < KeptKeys.LEDGER_FORMAT) {
      visit(null, 0);
    } else {
      recall(event.calls().stream().filter(c -> agreement.keys().mayCover(c.created())).toList());
    }
  }

  /** Looks for what became of these calls while the cluster had no ledger. */
  private void recall(List<ToObject> calls) {
    if (calls.isEmpty()) {
      // A saga that still waits, with no condition, can't have turned the event down before.
      if (!tooOld || (event.stops().getFirst() instanceof ToSaga first && !first.conditional())) {
        open(0);
      } else {
        done.accept(TOO_OLD);
      }
      return;
    }
    ToObject stop = calls.getFirst();
    tooOld |= agreement.keys().mayHaveForgotten(stop.created(), now);
    Address object = stop.call().address();
    ask(
        new Request.RecallEvent(object, stop.eventId(), event.names().others()),
        response -> {
          JsonNode found = Json.tree(response.body());
          List<String> routes =
              found.path("appliedBy").valueStream().map(JsonNode::asString).toList();
          if (!routes.isEmpty()) {
            boolean own = routes.stream().anyMatch(this::isOwn);
            done.accept(own ? DELIVERED : takenByUnknown(routes.getFirst()));
          } else {
            refusals.put(object, found.path("refused").asInt());
            recall(calls.subList(1, calls.size()));
          }
        });
  }

  private void open(int settledBelow) {
    if (++rounds > MOST_ROUNDS) {
      done.accept(Response.problem(ResultCode.UNKNOWN, "Another build is delivering that event"));
      return;
    }
    Itinerary own = event.itinerary();
    ask(
        new Request.OpenEvent(event.id(), event.route(), event.names().others(), own, settledBelow),
        response -> {
          List<Round> all = List.of(requireNonNull(Json.read(response.body(), Round[].class)));
          Round round = all.getFirst();
          Itinerary stored = round.itinerary();
          if (stored.receivers().equals(own.receivers())
              && stored.messages() == own.messages()
              && isOwn(round.route())) {
            withdraw(all.subList(1, all.size()), 0, () -> visit(round, 0), unused -> reopen(all));
          } else {
            reopen(all);
          }
        });
  }

  /** Begins a round in place of the first, unless an offer of any of these has been taken. */
  private void reopen(List<Round> all) {
    List<Round> ownFirst =
        all.stream().sorted(Comparator.comparing(round -> !isOwn(round.route()))).toList();
    withdraw(ownFirst, 0, () -> open(all.getFirst().end()), done);
  }

  /** With no round, a signal relies on its saga to tell a repeat, and a call on its key. */
  private void visit(@Nullable Round round, int position) {
    if (tooOld && position > 0) {
      done.accept(TOO_OLD);
      return;
    }
    Offer offer = round == null ? null : round.offer(event.id(), position);
    switch (event.stops().get(position)) {
      case Unsendable(var answer) -> done.accept(answer);
      case Ignore() -> {
        if (offer == null) {
          done.accept(IGNORED);
        } else {
          core.accept(
              new Request.SettleOffer(event.home(), offer, true),
              next(round, position, IGNORED, ResultCode.REFUSED));
        }
      }
      case ToSaga stop -> {
        boolean stored = stop.signal().planVersion() > 0;
        core.accept(
            stop.signal().with(offer, stored ? event.fallbackAfter(position) : null),
            next(round, position, DELIVERED, ResultCode.CONFLICT));
      }
      case ToObject stop -> {
        Request.Call call = stop.call();
        Consumer<Response> next = next(round, position, DELIVERED, ResultCode.REFUSED);
        Response unsafe = offer == null ? whyKeyMayNotTell(stop.created()) : null;
        if (unsafe != null) {
          done.accept(unsafe);
        } else if (refusals.merge(call.address(), -1, Integer::sum) >= 0) {
          next.accept(Response.problem(ResultCode.REFUSED, "That event has been refused before"));
        } else {
          core.accept(call.with(offer), next);
        }
      }
    }
  }

  private Consumer<Response> next(
      @Nullable Round round, int position, Response ifTaken, ResultCode turnedDown) {
    return response -> {
      if (response.code().succeeded()) {
        done.accept(ifTaken);
      } else if (response.code() == turnedDown && position + 1 < event.stops().size()) {
        visit(round, position + 1);
      } else if (response.code() == ResultCode.OUT_OF_ORDER && round != null) {
        reopen(List.of(round));
      } else {
        done.accept(response);
      }
    };
  }

  private void withdraw(
      List<Round> left, int position, Runnable ifUntaken, Consumer<Response> ifTaken) {
    if (left.isEmpty()) {
      ifUntaken.run();
      return;
    }
    Round round = left.getFirst();
    List<Integer> receivers = round.itinerary().receivers();
    if (position == receivers.size()) {
      withdraw(left.subList(1, left.size()), 0, ifUntaken, ifTaken);
      return;
    }
    int receiver = receivers.get(position);
    core.accept(
        new Request.SettleOffer(receiver, round.offer(event.id(), position), false),
        response -> {
          switch (response.code()) {
            case REFUSED, OUT_OF_ORDER -> withdraw(left, position + 1, ifUntaken, ifTaken);
            case OK -> ifTaken.accept(takenBefore(round, receiver));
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

  private Response takenBefore(Round round, int receiver) {
    if (!isOwn(round.route())) {
      return takenByUnknown(round.route());
    }
    if (round.itinerary().contradicts(event.itinerary())) {
      return Response.problem(
          ResultCode.CONFLICT,
          "The webhook " + round.route() + " has delivered that id as another message");
    }
    return receiver == event.home() ? IGNORED : DELIVERED;
  }

  /** A twentieth of the retention is left over, for clocks' errors and the way to the shard. */
  private @Nullable Response whyKeyMayNotTell(Instant created) {
    if (event.names().own().size() > 1) { // A key of format 4 holds the route's name.
      return Response.problem(
          ResultCode.BUSY, "A renamed webhook waits until all nodes are upgraded");
    }
    KeptKeys keys = agreement.keys();
    if (keys.retentionMillis() == 0) {
      return Response.problem(ResultCode.UNKNOWN, "Not all of this new cluster's nodes are up yet");
    }
    if (created.isAfter(now.plusMillis(keys.retentionMillis() / 20))) {
      return Response.problem(
          ResultCode.INVALID, "The event is dated in the future, at " + created);
    }
    return keys.mayHaveForgotten(created, now) ? TOO_OLD : null;
  }

  private void ask(Request request, Consumer<Response> ifOk) {
    core.accept(request, response -> (response.code().succeeded() ? ifOk : done).accept(response));
  }

  private static Response outcome(String word) {
    return Response.ok(new JsonObject().text("outcome", word).toBytes());
  }
}
