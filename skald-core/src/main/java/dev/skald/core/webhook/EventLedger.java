package dev.skald.core.webhook;

import dev.skald.core.context.TurnContext;
import dev.skald.core.request.Offer;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.usercode.Failure;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A shard's record of webhooks' events: each one's latest sequence of offers, and the verdicts on
 * offers.
 */
public final class EventLedger {
  /** Gives the event to its receiver. */
  public interface Attempt {
    Response run() throws Failure;
  }

  /** Stored by position. */
  private enum Verdict implements Row {
    TAKEN,
    TURNED_DOWN,
    WITHDRAWN;

    static Verdict read(Input in) {
      return in.oneOf(values());
    }

    @Override
    public void writeTo(Output out) {
      out.u8(ordinal());
    }

    Response answer(ResultCode turnedDown) {
      return switch (this) {
        case TAKEN -> Response.ok(Bytes.EMPTY);
        case TURNED_DOWN -> Response.problem(turnedDown, "that event has been turned down before");
        case WITHDRAWN -> Response.problem(ResultCode.OUT_OF_ORDER, "that offer was withdrawn");
      };
    }
  }

  /** One for each webhook that has had an event with this id. */
  private record Sequences(List<OfferSequence> all) implements Row {
    static Sequences read(Input in) {
      return new Sequences(in.list(OfferSequence::read));
    }

    @Override
    public void writeTo(Output out) {
      out.list(all, sequence -> sequence.writeTo(out));
    }
  }

  private final TurnContext context;

  public EventLedger(TurnContext context) {
    this.context = context;
  }

  public Response open(Request.OpenEvent request) {
    Key key = keyOf(request.hash(), new Output(64).bool(false).string(request.eventId()));
    Sequences stored = context.rows.get(key, Sequences::read);
    List<OfferSequence> sequences = new ArrayList<>(stored == null ? List.of() : stored.all());
    List<OfferSequence> possible = possibleOf(request, sequences);
    if (possible.isEmpty() || possible.getFirst().end() == request.settledBelow()) {
      int first = sequences.stream().mapToInt(OfferSequence::end).max().orElse(0);
      sequences.removeIf(sequence -> sequence.route().equals(request.route()));
      sequences.add(new OfferSequence(request.route(), first, request.itinerary()));
      context.rows.put(key, new Sequences(sequences));
      possible = possibleOf(request, sequences);
    }
    return Response.ok(Json.writeRequest(possible));
  }

  /**
   * Makes the attempt unless the offer has a verdict. Only success or {@code turnedDown} is one.
   */
  public Response offer(int hash, Offer offer, ResultCode turnedDown, Attempt attempt)
      throws Failure {
    Key key = keyOf(hash, offer);
    Verdict earlier = context.rows.get(key, Verdict::read);
    if (earlier != null) {
      return earlier.answer(turnedDown);
    }
    Response response;
    try {
      response = attempt.run();
    } catch (Failure failure) {
      if (failure.code() != turnedDown) {
        throw failure;
      }
      response = Response.problem(turnedDown, failure.reason());
    }
    if (response.code().succeeded()) {
      context.rows.put(key, Verdict.TAKEN);
    } else if (response.code() == turnedDown) {
      context.rows.put(key, Verdict.TURNED_DOWN);
    }
    return response;
  }

  /**
   * Takes an event that a saga took first, and has passed on to its fallback. The verdict outlives
   * the saga's own, should its shard lose that.
   */
  public void takeFromSaga(int hash, Offer offer, Runnable delivery) {
    Key key = keyOf(hash, offer);
    if (context.rows.get(key, Verdict::read) != Verdict.TAKEN) {
      delivery.run();
      context.rows.put(key, Verdict.TAKEN);
    }
  }

  /** A webhook that the asker has not ruled out may be this one under an earlier name. */
  private static List<OfferSequence> possibleOf(
      Request.OpenEvent request, List<OfferSequence> sequences) {
    return sequences.stream()
        .filter(sequence -> !request.others().contains(sequence.route()))
        .sorted(Comparator.comparing(sequence -> !sequence.route().equals(request.route())))
        .toList();
  }

  public Response settle(Request.SettleOffer request) {
    Key key = keyOf(request.hash(), request.offer());
    Verdict verdict = context.rows.get(key, Verdict::read);
    if (verdict == null) {
      verdict = request.taken() ? Verdict.TAKEN : Verdict.WITHDRAWN;
      context.rows.put(key, verdict);
    }
    return verdict.answer(ResultCode.REFUSED);
  }

  public Response check(Request.CheckOffer request) {
    return context.rows.get(keyOf(request.hash(), request.offer()), Verdict::read) == Verdict.TAKEN
        ? Response.ok(Bytes.EMPTY)
        : Response.problem(ResultCode.REFUSED, "that offer has not been taken");
  }

  private Key keyOf(int hash, Offer offer) {
    return keyOf(hash, offer.writeTo(new Output(64).bool(true)));
  }

  private Key keyOf(int hash, Output name) {
    return context.names.rowOfEvent(hash, name.toBytes());
  }
}
