package dev.skald.core.call;

import dev.skald.api.Refusal;
import dev.skald.core.call.outgoing.CallProgress;
import dev.skald.core.call.pacing.BodyBudget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An attempt that the last leader made, and that is only recorded here. */
final class PassedAttempt extends InFlightCall {
  private final Ending ending;
  private final BodyBudget.Share share;

  private PassedAttempt(Home home, Throttle.Choice choice, LateAnswer answer, long began) {
    super(home, choice, choice.throttle().calls.codeOf(answer.call()), began, 0);
    ending = answer.ending();
    share = throttle.bodies.hold(0);
  }

  /** {@code slot} is the call's, with the mark of that attempt. It has yet to be ended. */
  static PassedAttempt of(Home home, Throttle throttle, Slot slot, LateAnswer answer, long now) {
    AttemptStats marked = slot.call.stats();
    Call untried = slot.call.with(marked.dated(0).with(marked.progress().sending(List.of())));
    Throttle.Choice choice =
        new Throttle.Choice(throttle, CallQueue.NEW, slot, untried, throttle.windowOf(untried));
    PassedAttempt attempt = new PassedAttempt(home, choice, answer, now - answer.tookMillis());
    attempt.wasLaunchedElsewhere();
    return attempt;
  }

  @Override
  Ending ending() {
    return ending;
  }

  @Override
  Ending conclude() {
    return ending;
  }

  @Override
  CallProgress marked(CallProgress progress) {
    return progress;
  }

  @Override
  void begin() {
    throw new IllegalStateException("It has been made already");
  }

  @Override
  void close() {}

  @Override
  BodyBudget.Share share() {
    return share;
  }

  @Override
  boolean hasOpenWork() {
    return false;
  }

  @Override
  boolean sentNothing() {
    return true;
  }

  @Override
  boolean mayBeLetIn() {
    return true;
  }

  @Override
  boolean metOverload() {
    return false;
  }

  @Override
  @Nullable String against(Refusal refusal) {
    return Ending.Refused.IN_DOUBT;
  }
}
