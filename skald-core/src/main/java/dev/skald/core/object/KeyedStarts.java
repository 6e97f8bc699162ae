package dev.skald.core.object;

import dev.skald.core.context.TurnContext;
import dev.skald.core.digest.RequestBody;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.model.wire.RecordKey;
import dev.skald.model.wire.SinkMarks;
import java.util.function.Consumer;

/**
 * Remembers that a saga's start was invalid, under the start's own key and as a call's refusal is
 * remembered. No later build then takes a repeat of it, while the saga's id stays free.
 */
public final class KeyedStarts {
  /** Starts the saga, and answers. */
  public interface Attempt {
    void run() throws Failure;
  }

  private KeyedStarts() {}

  public static void run(
      TurnContext context, Request.Start start, Consumer<Response> answer, Attempt attempt)
      throws Failure {
    RecordKey record = RecordKey.parseStart(start.key());
    if (record != null) {
      SinkLists.checkFence(context, record);
    }
    // A record's refusal holds for every sink, and under any settings.
    String key = record == null ? start.key() : record.record();
    Response earlier = Invocations.answerUnder(context, start.address(), key);
    if (earlier != null) {
      answer.accept(earlier);
      return;
    }
    try {
      attempt.run();
    } catch (Failure failure) {
      ResultCode code = failure.code();
      if (!start.refuseInvalid() || (code != ResultCode.INVALID && code != ResultCode.TOO_LARGE)) {
        throw failure;
      }
      Response refusal = Response.problem(ResultCode.REFUSED, failure.reason());
      Invocations.remember(
          context,
          Invocations.keyOf(start.address(), key),
          RequestBody.fromClient(context, start.address(), "", start.body()).digest(),
          refusal);
      answer.accept(refusal);
    }
    if (record != null) {
      SinkLists.pass(context, SinkMarks.ofStarts(start.address().type()), record);
    }
  }
}
