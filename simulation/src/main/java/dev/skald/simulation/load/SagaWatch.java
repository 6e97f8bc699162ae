package dev.skald.simulation.load;

import static java.util.Objects.requireNonNull;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.testkit.cluster.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One saga as clients see it. Checks that what they are told only ever moves forward. */
final class SagaWatch {
  /** In the order in which they can follow each other. */
  enum Status {
    ABSENT,
    RUNNING,
    COMPENSATING,
    COMPENSATED,
    COMPLETED;

    boolean ended() {
      return this == COMPENSATED || this == COMPLETED;
    }

    boolean undoing() {
      return this == COMPENSATING || this == COMPENSATED;
    }
  }

  private final Client client;
  private final Dice dice;
  private final Timeline time;
  private final String type;
  private final String id;
  private long noUndoBefore;
  private Status status = Status.ABSENT;
  private boolean mayExist;
  private boolean mustComplete;
  private boolean signalled;
  private boolean maySignalled;
  private boolean mayBeCancelled;
  private boolean cancelled;
  private long endSeenMicros = Long.MAX_VALUE;
  private @Nullable JsonNode result;

  /**
   * Call it before the saga is started. Only {@code mayRefuse} or a cancel excuses an undo before
   * the deadline.
   */
  SagaWatch(
      Client client,
      Dice dice,
      Timeline time,
      String type,
      String id,
      Duration deadline,
      boolean mayRefuse) {
    this.client = client;
    this.dice = dice;
    this.time = time;
    this.type = type;
    this.id = id;
    noUndoBefore = mayRefuse ? 0 : time.trueMillis() + deadline.toMillis();
  }

  String id() {
    return id;
  }

  boolean completed() {
    return status == Status.COMPLETED;
  }

  boolean exists() {
    return status != Status.ABSENT;
  }

  /** When a client first heard that it had ended, by the simulation's own time. */
  long endSeenMicros() {
    return endSeenMicros;
  }

  JsonNode result() {
    return requireNonNull(result);
  }

  /** Starts it as clients do: with repeats, duplicates, looks and sometimes a cancel. */
  void start(Object input) {
    byte[] body = Json.write(input);
    if (dice.chance(0.1)) {
      // A cancel or a signal that is held up may be refused before the start, and arrive after it.
      if (dice.chance(0.5)) {
        cancelAfter(0);
      }
      client.later(dice.between(1, 3000), () -> attemptStart(body));
    } else {
      attemptStart(body);
    }
    if (dice.chance(0.15)) {
      client.later(dice.chance(0.5) ? 0 : dice.between(1, 2000), () -> attemptStart(body));
    }
    meddle();
  }

  /** For a saga that a handler is about to start. */
  void expect() {
    mayExist = true;
    meddle();
  }

  /** For a saga that another may start. A cancel must leave it alone. */
  void expectAsChild() {
    mayExist = true;
    if (dice.chance(0.2)) {
      client.later(moment(), () -> send(Request.inspect(type, id)));
      client.later(moment(), () -> client.once(Request.cancel(type, id), ignored -> {}));
    }
  }

  /** A handler is about to cancel it. */
  void expectCancel() {
    noUndoBefore = 0;
    mayBeCancelled = true;
  }

  private void meddle() {
    for (int looks = dice.between(0, 2); looks > 0; looks--) {
      client.later(moment(), () -> send(Request.inspect(type, id)));
    }
    if (dice.chance(0.2)) {
      client.later(moment(), () -> follow(""));
    }
    if (dice.chance(0.1)) {
      cancelAfter(moment());
    }
  }

  /** Watches it for as long as it keeps changing. */
  private void follow(String after) {
    Request request = new Request.Watch(new Address(type, id), true, after, 2000, "");
    Status before = status;
    client.once(
        request,
        response -> {
          observe(request, before, response);
          String version = Json.tree(response.body()).path("version").asString(after);
          if (!version.equals(after) && !status.ended() && dice.chance(0.9)) {
            follow(version);
          }
        });
  }

  private void cancelAfter(int millis) {
    client.later(
        millis,
        () -> {
          noUndoBefore = 0;
          send(Request.cancel(type, id));
        });
  }

  /** Either while a healthy cluster would be running it, or at any time. */
  private int moment() {
    return dice.between(0, dice.chance(0.6) ? 40 : 3000);
  }

  private void attemptStart(byte[] body) {
    Request request = Request.start(type, id, body, dice.chance(0.5) ? 0 : dice.between(1, 2000));
    Status before = status;
    client.once(
        request,
        response -> {
          mayExist |= !Client.refused(response);
          if (!Client.worthRepeating(response)) {
            observe(request, before, Client.requireSuccess(request, response));
          } else if (dice.chance(0.8)) {
            client.soon(() -> attemptStart(body));
          }
        });
  }

  /** Sends a request whose answer reports on the saga. */
  void send(Request request) {
    Status before = status;
    boolean repeat = request instanceof Request.Signal && signalled;
    client.once(
        request,
        response -> {
          Invariant.REPEATS_ARE_HARMLESS.require(
              !repeat || response.status() != 409,
              () -> this + " refused a signal that it had taken");
          signalled |= request instanceof Request.Signal && response.status() == 200;
          maySignalled |= request instanceof Request.Signal && !Client.refused(response);
          mayBeCancelled |= request instanceof Request.Cancel && !Client.refused(response);
          observe(request, before, response);
        });
  }

  /** Asks after each saga that has not been seen to end. */
  static void catchUp(Client client, List<SagaWatch> sagas) {
    List<SagaWatch> open = sagas.stream().filter(saga -> !saga.status.ended()).toList();
    List<Request> looks = open.stream().<Request>map(s -> Request.inspect(s.type, s.id)).toList();
    List<Response> answers = client.ask(looks);
    for (int i = 0; i < open.size(); i++) {
      open.get(i).observe(looks.get(i), open.get(i).status, answers.get(i));
    }
  }

  private void observe(Request request, Status before, Response response) {
    switch (response.status()) {
      case 200, 202 -> {
        JsonNode report = Json.tree(response.body());
        Status seen = Status.valueOf(report.path("status").asString().toUpperCase(Locale.ROOT));
        Invariant.SAGAS_ARE_ATOMIC.require(
            !(request instanceof Request.Cancel) || seen.undoing(),
            () -> this + " is " + seen + " after a cancel");
        advance(before, seen, report);
      }
      case 404 ->
          Invariant.ACKNOWLEDGED_IS_DURABLE.require(
              before == Status.ABSENT, () -> this + " is gone, but was " + before);
      case 409 -> mustComplete |= request instanceof Request.Cancel;
      case 429, 503 -> {}
      default -> throw Client.unexpected(request, response);
    }
  }

  private void advance(Status before, Status seen, JsonNode report) {
    Invariant.SAGAS_ARE_ATOMIC.require(
        !(seen.undoing() && completed()) && !(seen == Status.COMPLETED && status.undoing()),
        () -> this + " was both " + status + " and " + seen);
    Invariant.LINEARIZABLE_READS.require(
        seen.compareTo(before) >= 0, () -> this + " is " + seen + " after " + before);
    Invariant.SCHEDULES_ONCE_NEVER_EARLY.require(
        !seen.undoing() || time.trueMillis() >= noUndoBefore,
        () -> this + " is undone before its deadline, for no cause: " + report);
    cancelled |= report.path("reason").asString("").equals("it was cancelled");
    if (seen.compareTo(status) > 0) {
      status = seen;
      result = report.path("result");
      endSeenMicros = seen.ended() ? time.micros() : Long.MAX_VALUE;
    }
  }

  /** For a saga that can't complete without a signal. */
  void auditSignal() {
    Invariant.REFUSALS_HAVE_NO_EFFECT.require(
        maySignalled || !completed(), () -> this + " refused every signal, yet completed");
  }

  void audit() {
    Invariant.EVERYTHING_ENDS.require(!exists() || status.ended(), () -> this + " is " + status);
    Invariant.REFUSALS_HAVE_NO_EFFECT.require(
        mayExist || !exists(), () -> this + " was refused, yet ran");
    Invariant.REFUSALS_HAVE_NO_EFFECT.require(
        mayBeCancelled || !cancelled, () -> this + " refused every cancel, yet was cancelled");
    Invariant.SAGAS_ARE_ATOMIC.require(
        !mustComplete || completed(), () -> this + " was too late to cancel, yet is " + status);
  }

  /**
   * Checks the provider's ledger, and gives the charge that stands, which only a completed saga
   * has.
   */
  Optional<Provider.Charge> auditCharges(Provider provider, long amount) {
    List<Provider.Charge> charges = provider.charges(id);
    Invariant.STEPS_APPLY_ONCE.require(charges.size() <= 1, () -> this + " was charged " + charges);
    Invariant.SAGAS_ARE_ATOMIC.require(
        exists() || provider.keys(id).isEmpty(), () -> this + " never started, yet was charged");
    for (Provider.Charge charge : charges) {
      Invariant.SAGAS_ARE_ATOMIC.require(
          Math.max(charge.micros(), charge.refundedMicros()) <= endSeenMicros,
          () -> this + " ended before " + charge);
    }
    Optional<Provider.Charge> standing = charges.stream().filter(Provider.Charge::stands).findAny();
    Invariant.SAGAS_ARE_ATOMIC.requireEqual(
        "The net charge of " + this + ", " + status + ",",
        standing.map(Provider.Charge::amount).orElse(0L),
        completed() ? amount : 0);
    return standing;
  }

  @Override
  public String toString() {
    return type + "/" + id;
  }
}
