package dev.skald.core.routing;

import dev.skald.core.port.Loop;
import java.util.List;
import java.util.function.LongConsumer;

/** The groups of requests that one leader has yet to answer, for gateways' inquiries. */
public final class OpenRequests {
  /** Each gateway counts from a random number, so the ids alone tell the groups apart. */
  private final IdSet unanswered = new IdSet();

  private final LongConsumer forget = unanswered::remove;

  /** Gives the same caller, who is remembered here until it is answered. */
  public RequestFrames.Caller hold(RequestFrames.Caller caller) {
    unanswered.add(caller.id());
    return new RequestFrames.Caller(
        caller.node(), caller.loop(), caller.id(), caller.repeat(), forget);
  }

  /** The answer depends on no state, so it needs no commit. */
  public void answerInquiry(Loop loop, RequestFrames.Caller caller, List<Long> ids) {
    caller.missing(loop, ids.stream().filter(id -> !unanswered.contains(id)).toList());
  }
}
