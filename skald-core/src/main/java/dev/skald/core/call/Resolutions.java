package dev.skald.core.call;

import dev.skald.core.context.Context;
import dev.skald.core.context.Failure;
import dev.skald.core.context.StalledWork;
import dev.skald.core.json.Codec;
import dev.skald.core.json.Json;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.wire.Bytes;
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

  private static final Codec<Finding> FINDING = Codec.of(Finding.class);

  private final Context context;
  private final KeyAges ages;
  private final Outcomes outcomes;

  Resolutions(Context context, KeyAges ages, Outcomes outcomes) {
    this.context = context;
    this.ages = ages;
    this.outcomes = outcomes;
  }

  @Nullable String whyNotRetried(ServiceQueue calls, Key row) {
    CallQueue queue = ServiceQueue.queueOf(row);
    if (queue == CallQueue.PARKED && calls.due(queue, row) != Outcomes.FOR_GOOD) {
      return "it was refused for good: resolve it as not applied, with or without a repeat";
    }
    return ages.mayBeForgotten(calls.name, calls.get(row))
        ? calls.name + " may have forgotten its key: look it up there, and resolve it"
        : null;
  }

  void retry(ServiceQueue calls, StalledWork.Item item, Calls.Listener listener) {
    Key row = new Key(item.work());
    CallQueue queue = ServiceQueue.queueOf(row);
    if (calls.isTaken(queue, row) || whyNotRetried(calls, row) != null) {
      return;
    }
    Call call = calls.get(row);
    calls.remove(queue, row);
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

  void resolve(ServiceQueue calls, Key row, byte[] body, Calls.Listener listener) throws Failure {
    CallQueue queue = ServiceQueue.queueOf(row);
    Call call = calls.get(row);
    if (calls.isTaken(queue, row)) {
      throw new Failure(
          ResultCode.CONFLICT, "an attempt at that call is under way; try again when it has ended");
    }
    Finding finding = context.user.parse(call.owner(), FINDING, body, Request.MAX_BODY).value();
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
    byte[] result = finding.applied() ? resultOf(calls.name, call, finding) : Bytes.EMPTY;
    calls.remove(queue, row);
    outcomes.forget(call, true);
    if (finding.applied()) {
      listener.applied(calls.name, call, result);
    } else if (repeat) {
      listener.stalled(call, "");
      outcomes.queue(calls, context.passed(), call.with(call.history().underNewKey()), listener);
    } else {
      listener.refused(calls.name, call, "an operator found that it was not applied");
    }
  }

  private byte[] resultOf(String service, Call call, Finding finding) throws Failure {
    boolean unread =
        call.purpose() == Call.Purpose.UNDO
            || (call.purpose() == Call.Purpose.ACTION && call.replyTo() == null);
    if (unread) {
      return Bytes.EMPTY;
    }
    Codec<Object> codec = InFlightCall.actionOf(context, service, call).resultCodec();
    return context
        .user
        .parse(call.owner(), codec, Json.write(finding.result()), Call.MAX_RESULT)
        .json();
  }
}
