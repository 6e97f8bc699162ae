package dev.skald.core.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.skald.api.Retry;
import dev.skald.core.backup.Restores;
import dev.skald.core.context.Context;
import dev.skald.core.identity.CallKey;
import dev.skald.core.openapi.OpenApi;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.AnswerJson;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Does what an operator asks of a stalled call. */
final class Resolutions {
  /**
   * What an operator has found at the service.
   *
   * @param repeat whether a call that was not applied is to be made again, under the same key
   * @param newKey whether it is to be made again under a new one
   * @param undone whether what its earlier actions applied has been undone
   * @param afterAttempt the attempt after which the call had been stopped when they looked
   * @param handOvers how often the call had handed over when they looked
   */
  private record Finding(
      boolean applied,
      @Nullable JsonNode result,
      @Nullable Boolean repeat,
      @Nullable Boolean newKey,
      @Nullable Boolean undone,
      @Nullable Integer afterAttempt,
      @Nullable Integer handOvers) {
    OperatorChoice choice() throws Failure {
      OperatorChoice unapplied =
          Boolean.TRUE.equals(newKey)
              ? OperatorChoice.NEW_KEY
              : Boolean.TRUE.equals(repeat) ? OperatorChoice.REPEAT : OperatorChoice.NOT_APPLIED;
      if (applied && unapplied.makesAnotherCall()) {
        throw new Failure(ResultCode.INVALID, "only a call that was not applied can be repeated");
      }
      if (Boolean.TRUE.equals(undone)) {
        if (applied || unapplied.makesAnotherCall()) {
          throw new Failure(
              ResultCode.INVALID, "a call that was undone is neither applied nor repeated");
        }
        return OperatorChoice.UNDONE;
      }
      return applied ? OperatorChoice.APPLIED : unapplied;
    }
  }

  /**
   * A finding that has been checked against its call.
   *
   * @param result what an applied call returned, as it is stored
   */
  private record Resolution(OperatorChoice choice, byte[] result, int afterAttempt) {
    boolean applied() {
      return choice == OperatorChoice.APPLIED;
    }
  }

  /** A resolution that waits for an attempt to end, until a time on the loop's clock. */
  private record Waiter(Resolution resolution, Consumer<Response> answer, long until) {}

  private static final Codec<Finding> FINDING = Codec.of(Finding.class);
  private static final Response DONE = Response.ok(new JsonObject().toBytes());

  private static final Response HANDED_OVER =
      Response.problem(
          ResultCode.CONFLICT,
          "nothing was recorded, since an attempt was under way and the call has gone on to its next action");

  private static final String STILL_OPEN =
      "nothing was recorded, since a request of an attempt that has ended may still be sent: wait for the action's time-out, look the key up again, and then resolve it. If its blocking code never returns, restart the node that leads its shard";

  /** How long a call rests after an attempt that outlasted an operator's wait. */
  private static final long REST_MILLIS = 60_000;

  /** How long a call is stopped, for an operator to look it up with no attempt in between. */
  private static final long STOP_MILLIS = 600_000;

  private static final String STOPPED =
      "stopped for an operator to resolve it, for "
          + STOP_MILLIS / 60_000
          + " minutes or until it is retried. Before that, ";

  private final Context context;
  private final KeyAges ages;
  private final Outcomes outcomes;
  private final RunnerInquiries inquiries;

  /** Leaves out an attempt under way, at whose end a choice is judged again. */
  private final Function<Key, Call> withoutMark;

  /** On the loop's clock, when this leader took over. */
  private final long openedAt;

  /** By the row of the attempt. An entry stays until that ends, even if nobody waits any more. */
  private final Map<Key, List<Waiter>> waiting = new LinkedHashMap<>();

  Resolutions(
      Context context,
      KeyAges ages,
      Outcomes outcomes,
      RunnerInquiries inquiries,
      Function<Key, Call> withoutMark) {
    this.withoutMark = withoutMark;
    this.context = context;
    this.ages = ages;
    this.outcomes = outcomes;
    this.inquiries = inquiries;
    openedAt = context.loop.millis();
  }

  @Nullable String whyNotRetried(ServiceQueue calls, Key row) {
    CallQueue queue = ServiceQueue.queueOf(row);
    if (queue == CallQueue.PARKED && calls.due(row) != Outcomes.FOR_GOOD) {
      return "it was refused for good: resolve it as not applied"
          + (calls.get(row).id().status() == CallKey.Status.NAME_TAKEN
              ? ""
              : ", and have it made again if it is needed");
    }
    if (ages.mayHaveAnotherKey(calls.get(row))) {
      return Restores.KEY_UNKNOWN;
    }
    String held = context.restores.whyHeld(calls.get(row).epoch());
    if (held != null) {
      return held;
    }
    return ages.mayBeForgotten(calls, calls.get(row))
        ? calls.name + " may have forgotten its key: look it up there, and resolve it"
        : null;
  }

  void retry(ServiceQueue calls, StalledWork.Item item, Calls.Listener listener) {
    Key row = new Key(item.work());
    CallQueue queue = ServiceQueue.queueOf(row);
    if (calls.isTaken(row)) {
      return;
    }
    Call call = calls.get(row);
    calls.remove(row);
    outcomes.list(
        calls,
        CallQueue.FAILING,
        0, // Ahead of every other failing call.
        queue == CallQueue.PARKED ? call.with(call.stats().grantedOneMore()) : call,
        reasonOf(call, item),
        listener);
  }

  private static String reasonOf(Call call, StalledWork.Item listed) {
    String title = call.title() + ": ";
    String reason = listed.reason();
    reason = reason.startsWith(title) ? reason.substring(title.length()) : reason;
    return reason.startsWith(STOPPED) ? reason.substring(STOPPED.length()) : reason;
  }

  private StalledWork.@Nullable Item listingOf(Call call) {
    return context.stalledWork.find(call.owner(), StalledWork.Kind.CALL, call.idempotencyKey());
  }

  /**
   * Answers now or, if other nodes must be asked or an attempt is under way, in the batch that
   * records the end of that.
   */
  void resolve(
      ServiceQueue calls, Key row, byte[] body, Consumer<Response> answer, Calls.Listener listener)
      throws Failure {
    Call call = calls.get(row);
    Resolution resolution = check(calls, withoutMark.apply(row), body, listener);
    if (!resolution.applied()) {
      requireNoEarlierSender(calls, row);
    }
    if (resolution.applied() || inquiries.suspects(call).isEmpty()) {
      recordOrWait(calls, row, resolution, answer, listener);
      return;
    }
    inquiries.ask(
        call,
        obstacle -> {
          try {
            Key moved = rowAfterInquiry(calls, call, obstacle);
            Resolution rechecked = check(calls, withoutMark.apply(moved), body, listener);
            recordOrWait(calls, moved, rechecked, answer, listener);
          } catch (Failure failure) {
            answer.accept(failure.toResponse());
          }
        });
  }

  /** Where the call is now, if the finding can still be recorded for it. */
  private Key rowAfterInquiry(ServiceQueue calls, Call call, @Nullable String obstacle)
      throws Failure {
    if (obstacle != null) {
      throw new Failure(
          ResultCode.CONFLICT,
          "nothing was recorded, since " + obstacle + ". Then look the key up again");
    }
    StalledWork.Item item = listingOf(call);
    Key row = item == null ? null : new Key(item.work());
    if (row == null
        || calls.get(row).stats().progress().handOvers() != call.stats().progress().handOvers()) {
      throw new Failure(
          ResultCode.CONFLICT, "nothing was recorded, since the call has gone on meanwhile");
    }
    return row;
  }

  private void recordOrWait(
      ServiceQueue calls,
      Key row,
      Resolution resolution,
      Consumer<Response> answer,
      Calls.Listener listener)
      throws Failure {
    if (mayBeOvertaken(calls.get(row), resolution)) {
      throw new Failure(ResultCode.CONFLICT, STILL_OPEN);
    }
    if (calls.isTaken(row)) {
      long until = context.loop.millis() + Request.OPERATOR_WAIT_MILLIS;
      waiting
          .computeIfAbsent(row, unused -> new ArrayList<>())
          .add(new Waiter(resolution, answer, until));
    } else if (isOutdated(resolution, calls.get(row))) {
      answer.accept(stop(calls, row, listener));
    } else {
      record(calls, row, resolution, listener);
      answer.accept(DONE);
    }
  }

  /** Whether an attempt may have been applied since the operator looked. */
  private static boolean isOutdated(Resolution resolution, Call call) {
    AttemptStats stats = call.stats();
    return !resolution.applied()
        && (stats.inDoubt() || stats.progress().earlierMayStand())
        && resolution.afterAttempt != stats.allAttempts();
  }

  /**
   * Stops a call of which no attempt can still send, and tells the number of its last one. Nothing
   * else tells that number, so a look-up that names it began after the attempt had ended.
   */
  private Response stop(ServiceQueue calls, Key row, Calls.Listener listener) {
    Call call = calls.get(row);
    if (ServiceQueue.queueOf(row) != CallQueue.PARKED) {
      long due = Math.max(calls.due(row), context.time.after(STOP_MILLIS));
      String reason = STOPPED + reasonOf(call, requireNonNull(listingOf(call)));
      calls.remove(row);
      outcomes.list(calls, CallQueue.FAILING, due, call, reason, listener);
    }
    int last = call.stats().allAttempts();
    return Response.problem(
        ResultCode.CONFLICT,
        "nothing was recorded, since an attempt may have been applied after you looked. The call is stopped for at least %d minutes: look the key up again, and then resolve it with --after-attempt %d"
            .formatted(STOP_MILLIS / 60_000, last));
  }

  /** Whether a request that outlives its attempt could yet make the finding false. */
  private boolean mayBeOvertaken(Call call, Resolution resolution) {
    return !resolution.applied() && context.env.lingering().isOpen(call.idempotencyKey());
  }

  /**
   * An attempt whose end was never recorded, or that ended before its requests, may still be
   * waiting to send on another node. Waiting it out here would not do: the operator's finding would
   * be older than that.
   */
  private void requireNoEarlierSender(ServiceQueue calls, Key row) throws Failure {
    Call call = calls.get(row);
    AttemptStats stats = call.stats();
    int ours = calls.isTaken(row) ? 1 : 0;
    boolean allSeenToEnd = stats.attempts() == stats.failures() + ours && !stats.leftOpen();
    if ((!stats.inDoubt() || allSeenToEnd) && inquiries.suspects(call).isEmpty()) {
      return;
    }
    long left =
        openedAt + InFlightCall.sendingMillis(policyOf(calls, call)) - context.loop.millis();
    if (left >= 0) {
      throw new Failure(
          ResultCode.CONFLICT,
          "nothing was recorded, since an earlier leader's attempt may still be sent: wait %d s, look the key up again, and then resolve it"
              .formatted(left / 1000 + 1));
    }
  }

  /** The action's own or, if this build can't tell, its service's. */
  private Retry policyOf(ServiceQueue calls, Call call) {
    Retry usual = calls.usualPolicy();
    try {
      ActionCode code = calls.codeOf(call);
      return context.user.runFirmly(
          new Address("service", calls.name), () -> requireNonNull(code.decode().retry(usual)));
    } catch (Failure unreadable) {
      return usual;
    }
  }

  /** Records how an attempt has ended, and then the resolutions that waited for it. */
  void ended(InFlightCall flight, Ending ending, Calls.Listener listener) {
    List<Waiter> waiters = waiting.isEmpty() ? null : waiting.remove(flight.slot().row);
    outcomes.ended(flight, ending, waiters == null ? 0 : REST_MILLIS, listener);
    if (waiters == null) {
      return;
    }
    if (ending instanceof Ending.HandedOver) {
      waiters.forEach(waiter -> waiter.answer.accept(HANDED_OVER));
      return;
    }
    Call call = flight.call();
    Resolution settled =
        ending instanceof Ending.Applied applied
            ? new Resolution(
                OperatorChoice.APPLIED,
                OperatorChoice.needsResult(call) ? applied.result() : Bytes.EMPTY,
                0)
            : new Resolution(OperatorChoice.NOT_APPLIED, Bytes.EMPTY, 0);
    for (Waiter waiter : waiters) {
      StalledWork.Item item = listingOf(call);
      if (item != null) {
        ServiceQueue calls = flight.calls();
        Key row = new Key(item.work());
        String obstacle =
            mayBeOvertaken(call, waiter.resolution)
                ? STILL_OPEN
                : waiter.resolution.choice.whyNot(context, calls.name, calls.get(row), listener);
        if (obstacle != null) {
          waiter.answer.accept(Response.problem(ResultCode.CONFLICT, obstacle));
          continue;
        }
        if (isOutdated(waiter.resolution, calls.get(row))) {
          waiter.answer.accept(stop(calls, row, listener));
          continue;
        }
        settled = waiter.resolution;
        record(calls, row, settled, listener);
      }
      waiter.answer.accept(agree(waiter.resolution, settled) ? DONE : overtaken(settled));
    }
  }

  private static boolean agree(Resolution one, Resolution other) {
    return one.choice == other.choice && Arrays.equals(one.result, other.result);
  }

  private static Response overtaken(Resolution settled) {
    String result = new String(Stored.json(settled.result), UTF_8);
    return Response.problem(
        ResultCode.CONFLICT,
        Failure.shorten(
            "nothing was recorded, since an attempt was under way and the call has been settled: it "
                + (settled.applied() ? "was applied" : "was not applied")
                + (result.isEmpty() ? "" : ", with the result " + result)));
  }

  /** Turns away the resolutions that have waited as long as their requests may. */
  void tick(long now) {
    context.env.lingering().forgetEnded();
    inquiries.tick(now);
    for (List<Waiter> waiters : waiting.values()) {
      while (!waiters.isEmpty() && waiters.getFirst().until <= now) {
        String why =
            "an attempt at that call is still under way; once it has ended, no other is made for %d s, so try again"
                .formatted(REST_MILLIS / 1000);
        waiters.removeFirst().answer.accept(Response.problem(ResultCode.BUSY, why));
      }
    }
  }

  private Resolution check(ServiceQueue calls, Call call, byte[] body, Calls.Listener listener)
      throws Failure {
    // The code that reads a result is the service's, so the owner's quarantine does not bar it.
    Address reader = new Address("service", calls.name);
    Finding finding = context.user.parse(reader, FINDING, body, Request.MAX_BODY).value();
    if (finding.handOvers() != null && finding.handOvers() != call.stats().progress().handOvers()) {
      throw new Failure(
          ResultCode.CONFLICT,
          "nothing was recorded, since the call has gone on to another action after you looked");
    }
    OperatorChoice choice = finding.choice();
    String obstacle = choice.whyNot(context, calls.name, call, listener);
    if (obstacle != null) {
      throw new Failure(ResultCode.CONFLICT, obstacle);
    }
    if (choice != OperatorChoice.APPLIED || !OperatorChoice.needsResult(call)) {
      return new Resolution(choice, Bytes.EMPTY, requireNonNullElse(finding.afterAttempt(), 0));
    }
    Codec<Object> codec = calls.codeOf(call).model().resultCodec();
    JsonNode exact = AnswerJson.tree(body); // The finding's own tree has no negative zero.
    byte[] result = Json.write(exact == null ? finding.result() : exact.get("result"));
    try {
      return new Resolution(
          choice, context.user.parse(reader, codec, result, Call.MAX_RESULT).json(), 0);
    } catch (Failure unfit) {
      if (unfit.code() != ResultCode.INVALID) {
        throw unfit;
      }
      throw new Failure(
          ResultCode.INVALID,
          Failure.shorten(
              "an applied %s needs a result in the form %s: %s"
                  .formatted(call.action(), OpenApi.exampleOf(codec.type()), unfit.reason())));
    }
  }

  /**
   * The service may count a key's life from when it first saw it. So a key that it may still have
   * keeps its date, and the call stops again before that key is forgotten.
   */
  private AttemptStats statsOfRepeat(ServiceQueue calls, Call call, OperatorChoice choice) {
    AttemptStats stats = call.stats();
    if (choice == OperatorChoice.NEW_KEY) {
      return stats.underNewKey();
    }
    boolean remembered = OperatorChoice.failedInDoubt(call) && !ages.mayBeForgotten(calls, call);
    return stats.afresh().dated(remembered ? stats.firstAt() : 0);
  }

  private static long keySeenAt(Call call) {
    return call.stats().inDoubt() ? call.stats().firstAt() : call.id().seenAt();
  }

  private void record(ServiceQueue calls, Key row, Resolution resolution, Calls.Listener listener) {
    Call call = calls.get(row);
    calls.remove(row);
    outcomes.forget(call, true);
    listener.resolved(call, resolution.choice.findingOn(call));
    if (resolution.applied()) {
      listener.applied(calls.name, calls.boundToAccount(call), resolution.result);
    } else if (resolution.choice.makesAnotherCall()) {
      listener.stalled(call, "");
      Call repeat = call.with(statsOfRepeat(calls, call, resolution.choice));
      outcomes.queue(
          calls,
          context.passed(),
          repeat.foundNotApplied(
              context.restores,
              resolution.choice == OperatorChoice.NEW_KEY ? 0 : keySeenAt(call),
              context.passed()),
          listener);
    } else {
      listener.refused(calls.name, call, "an operator found that it was not applied");
    }
  }
}
