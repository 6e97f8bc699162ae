package dev.skald.core.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.skald.api.Retry;
import dev.skald.core.backup.Restores;
import dev.skald.core.context.Context;
import dev.skald.core.context.Failure;
import dev.skald.core.context.StalledWork;
import dev.skald.core.json.AnswerJson;
import dev.skald.core.json.Codec;
import dev.skald.core.json.Json;
import dev.skald.core.json.Migrations;
import dev.skald.core.model.Address;
import dev.skald.core.model.ServiceModel;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Does what an operator asks of a stalled call. */
final class Resolutions {
  /**
   * What an operator has found at the service.
   *
   * @param repeat whether a call that was not applied is to be made again, under a new key
   */
  private record Finding(boolean applied, @Nullable JsonNode result, @Nullable Boolean repeat) {}

  /**
   * A finding that has been checked against its call.
   *
   * @param result what an applied call returned, as it is stored
   */
  private record Resolution(boolean applied, boolean repeat, byte[] result) {}

  /** A resolution that waits for an attempt to end, until a time on the loop's clock. */
  private record Waiter(Resolution resolution, Consumer<Response> answer, long until) {}

  private static final Codec<Finding> FINDING = Codec.of(Finding.class);
  private static final Response DONE = Response.ok(new JsonObject().toBytes());

  private static final Response HANDED_OVER =
      Response.problem(
          ResultCode.CONFLICT,
          "nothing was recorded, since an attempt was under way and the call has gone on to its next action");

  private static final String STILL_OPEN =
      "nothing was recorded, since a request of an attempt that has ended may still be sent: wait for the action's time-out, look the key up again, and then resolve it. If its blocking code never returns, restart the node that runs it, which has led its shard";

  /** How long a call rests after an attempt that outlasted an operator's wait. */
  private static final long REST_MILLIS = 60_000;

  private final Context context;
  private final KeyAges ages;
  private final Outcomes outcomes;

  /** On the loop's clock, when this leader took over. */
  private final long openedAt;

  /** By the row of the attempt. An entry stays until that ends, even if nobody waits any more. */
  private final Map<Key, List<Waiter>> waiting = new LinkedHashMap<>();

  Resolutions(Context context, KeyAges ages, Outcomes outcomes) {
    this.context = context;
    this.ages = ages;
    this.outcomes = outcomes;
    openedAt = context.loop.millis();
  }

  @Nullable String whyNotRetried(ServiceQueue calls, Key row) {
    CallQueue queue = ServiceQueue.queueOf(row);
    if (queue == CallQueue.PARKED && calls.due(row) != Outcomes.FOR_GOOD) {
      return "it was refused for good: resolve it as not applied, with or without a repeat";
    }
    if (ages.mayHaveAnotherKey(calls.get(row))) {
      return Restores.KEY_UNKNOWN;
    }
    if (context.restores.holdsCalls()) {
      return "calls are held since a restore, until skald release-calls";
    }
    return ages.mayBeForgotten(calls.name, calls.get(row))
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
    String title = call.title() + ": ";
    String reason = item.reason();
    outcomes.list(
        calls,
        CallQueue.FAILING,
        0, // Ahead of every other failing call.
        queue == CallQueue.PARKED ? call.with(call.history().grantedOneMore()) : call,
        reason.startsWith(title) ? reason.substring(title.length()) : reason,
        listener);
  }

  /** Answers now or, if an attempt is under way, in the batch that records its end. */
  void resolve(
      ServiceQueue calls, Key row, byte[] body, Consumer<Response> answer, Calls.Listener listener)
      throws Failure {
    Resolution resolution = check(calls.name, calls.get(row), body);
    if (!resolution.applied) {
      requireNoEarlierSender(calls, row);
    }
    if (mayBeOvertaken(calls.get(row), resolution)) {
      throw new Failure(ResultCode.CONFLICT, STILL_OPEN);
    }
    if (calls.isTaken(row)) {
      long until = context.loop.millis() + Request.OPERATOR_WAIT_MILLIS;
      waiting
          .computeIfAbsent(row, unused -> new ArrayList<>())
          .add(new Waiter(resolution, answer, until));
    } else {
      record(calls, row, resolution, listener);
      answer.accept(DONE);
    }
  }

  /** Whether a request that outlives its attempt could yet make the finding false. */
  private boolean mayBeOvertaken(Call call, Resolution resolution) {
    return !resolution.applied && context.env.lingering().isOpen(call.idempotencyKey());
  }

  /**
   * An attempt whose end was never recorded, or that ended before its requests, may still be
   * waiting to send on another node. Waiting it out here would not do: the operator's finding would
   * be older than that.
   */
  private void requireNoEarlierSender(ServiceQueue calls, Key row) throws Failure {
    Call call = calls.get(row);
    History history = call.history();
    int ours = calls.isTaken(row) ? 1 : 0;
    if (!history.inDoubt()
        || (history.attempts() == history.failures() + ours && !history.leftOpen())) {
      return;
    }
    long left =
        openedAt + InFlightCall.sendingMillis(policyOf(calls.name, call)) - context.loop.millis();
    if (left >= 0) {
      throw new Failure(
          ResultCode.CONFLICT,
          "nothing was recorded, since an earlier leader's attempt may still be sent: wait %d s, look the key up again, and then resolve it"
              .formatted(left / 1000 + 1));
    }
  }

  /** The action's own or, if this build can't tell, its service's. */
  private Retry policyOf(String service, Call call) {
    ServiceModel model = context.env.catalog().service(service);
    Retry usual = model == null ? Retry.DEFAULT : model.service().retry();
    try {
      ActionCode code = new ActionCode(context.env.catalog(), service, call);
      return context.user.runFirmly(
          new Address("service", service), () -> requireNonNull(code.decode().retry(usual)));
    } catch (Failure unreadable) {
      return usual;
    }
  }

  /** Records how an attempt has ended, and then the resolutions that waited for it. */
  void ended(InFlightCall flight, Ending ending, Calls.Listener listener) {
    List<Waiter> waiters = waiting.isEmpty() ? null : waiting.remove(flight.row);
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
            ? new Resolution(true, false, isRead(call) ? applied.result() : Bytes.EMPTY)
            : new Resolution(false, false, Bytes.EMPTY);
    for (Waiter waiter : waiters) {
      StalledWork.Item item =
          context.stalledWork.find(call.owner(), StalledWork.Kind.CALL, call.idempotencyKey());
      if (item != null) {
        if (mayBeOvertaken(call, waiter.resolution)) {
          waiter.answer.accept(Response.problem(ResultCode.CONFLICT, STILL_OPEN));
          continue;
        }
        settled = waiter.resolution;
        record(flight.home().calls(), new Key(item.work()), settled, listener);
      }
      waiter.answer.accept(agree(waiter.resolution, settled) ? DONE : overtaken(settled));
    }
  }

  private static boolean agree(Resolution one, Resolution other) {
    return one.applied == other.applied
        && one.repeat == other.repeat
        && Arrays.equals(one.result, other.result);
  }

  private static Response overtaken(Resolution settled) {
    String result = new String(Migrations.untagged(settled.result), UTF_8);
    return Response.problem(
        ResultCode.CONFLICT,
        Failure.shorten(
            "nothing was recorded, since an attempt was under way and the call has been settled: it "
                + (settled.applied ? "was applied" : "was not applied")
                + (result.isEmpty() ? "" : ", with the result " + result)));
  }

  /** Turns away the resolutions that have waited as long as their requests may. */
  void tick(long now) {
    context.env.lingering().forgetEnded(now);
    for (List<Waiter> waiters : waiting.values()) {
      while (!waiters.isEmpty() && waiters.getFirst().until <= now) {
        String why =
            "an attempt at that call is still under way; once it has ended, no other is made for %d s, so try again"
                .formatted(REST_MILLIS / 1000);
        waiters.removeFirst().answer.accept(Response.problem(ResultCode.BUSY, why));
      }
    }
  }

  private Resolution check(String service, Call call, byte[] body) throws Failure {
    // The code that reads a result is the service's, so the owner's quarantine does not bar it.
    Address reader = new Address("service", service);
    Finding finding = context.user.parse(reader, FINDING, body, Request.MAX_BODY).value();
    boolean repeat = Boolean.TRUE.equals(finding.repeat());
    if (finding.applied() && repeat) {
      throw new Failure(ResultCode.INVALID, "only a call that was not applied can be repeated");
    }
    if (!finding.applied() && !repeat && !call.mayBeRefused()) {
      throw new Failure(
          ResultCode.CONFLICT,
          "that call must be applied: have it repeated under a new key, or do it by hand and"
              + " resolve it as applied");
    }
    if (!finding.applied() || !isRead(call)) {
      return new Resolution(finding.applied(), repeat, Bytes.EMPTY);
    }
    Codec<Object> codec =
        new ActionCode(context.env.catalog(), service, call).model().resultCodec();
    JsonNode exact = AnswerJson.tree(body); // The finding's own tree has no negative zero.
    byte[] result = Json.write(exact == null ? finding.result() : exact.get("result"));
    return new Resolution(
        true, false, context.user.parse(reader, codec, result, Call.MAX_RESULT).json());
  }

  /** Whether anything uses the call's result. */
  private static boolean isRead(Call call) {
    return call.purpose() == Call.Purpose.ACTION
        ? call.replyTo() != null
        : call.purpose() != Call.Purpose.UNDO;
  }

  private void record(ServiceQueue calls, Key row, Resolution resolution, Calls.Listener listener) {
    Call call = calls.get(row);
    calls.remove(row);
    outcomes.forget(call, true);
    if (resolution.applied) {
      listener.applied(calls.name, call, resolution.result);
    } else if (resolution.repeat) {
      listener.stalled(call, "");
      Call repeat = call.with(call.history().underNewKey());
      outcomes.queue(
          calls,
          context.passed(),
          repeat.foundNotApplied(context.restores, context.passed()),
          listener);
    } else {
      listener.refused(calls.name, call, "an operator found that it was not applied");
    }
  }
}
