package dev.skald.core.call;

import dev.skald.api.NotSent;
import dev.skald.api.RetryLater;
import dev.skald.core.call.outgoing.Successor;
import dev.skald.core.port.NotSentException;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Measures;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** How an attempt ended. */
sealed interface Ending {
  record Applied(byte[] result) implements Ending {}

  /** The action has passed the call on. */
  record HandedOver(Successor successor) implements Ending {}

  /**
   * The action threw a refusal.
   *
   * @param doubt why it does not show that nothing of the call was applied, or null if it does
   */
  record Refused(String reason, boolean keyChecked, @Nullable String doubt) implements Ending {
    static final String IN_DOUBT = "an earlier attempt may have been applied";

    boolean conclusive() {
      return doubt == null;
    }
  }

  /**
   * It settled nothing.
   *
   * @param waitMillis the least wait that the service asked for
   * @param neverSent whether it is certain that no attempt at the call has reached the service
   */
  record Failed(String reason, Cause cause, long waitMillis, boolean neverSent) implements Ending {
    /** Whoever read only that this attempt sent nothing would resolve the call as not applied. */
    Failed afterDoubt() {
      String both = Failure.shorten(Refused.IN_DOUBT + ". At the last, " + reason);
      return new Failed(both, cause, waitMillis, neverSent);
    }
  }

  /** What a failure says of the service. */
  enum Cause {
    /** It could not be reached, did not answer in time, or answered 429 or 503. */
    OVERLOAD,
    /** The application's code threw before it could ask the service. */
    APPLICATION,
    /** This build lacks the action, or can't read it. */
    BUILD,
    OTHER,
    /** It was stopped before its effect, which a lost cluster may have had under another key. */
    KEY_UNKNOWN
  }

  default CallState.Transition transition() {
    return switch (this) {
      case Applied applied -> CallState.Transition.APPLY;
      case HandedOver handedOver -> CallState.Transition.HAND_OVER;
      case Refused refused when refused.conclusive() ->
          refused.keyChecked() ? CallState.Transition.REFUSE_KEY : CallState.Transition.REFUSE;
      case Failed failed when failed.neverSent() -> CallState.Transition.TAKE_BACK;
      default -> CallState.Transition.FAIL;
    };
  }

  default Measures.Outcome outcome() {
    if (this instanceof Failed) {
      return Measures.Outcome.FAILED;
    }
    return this instanceof Refused ? Measures.Outcome.REFUSED : Measures.Outcome.APPLIED;
  }

  static Failed failed(Throwable cause, boolean metOverload, boolean neverSent) {
    boolean ours =
        cause instanceof RetryLater
            || cause instanceof Failure
            || cause instanceof NotSentException;
    long waitMillis =
        cause instanceof RetryLater later ? TimeUnit.MILLISECONDS.convert(later.delay()) : 0;
    return new Failed(
        ours ? Failure.shorten(cause.getMessage()) : Failure.describe(cause),
        causeOf(cause, metOverload),
        Math.clamp(waitMillis, 0, Integer.MAX_VALUE),
        neverSent);
  }

  private static Cause causeOf(Throwable cause, boolean metOverload) {
    if (cause instanceof Failure failure) {
      if (failure.isKeyUnknown()) {
        return Cause.KEY_UNKNOWN;
      }
      return failure.needsAnotherBuild() ? Cause.BUILD : Cause.APPLICATION;
    }
    return metOverload ? Cause.OVERLOAD : Cause.OTHER;
  }

  /** {@code status} is that of a request's answer, unless it had none for that {@code cause}. */
  static boolean showsOverload(int status, @Nullable Throwable cause) {
    return saysNotSent(cause)
        || cause instanceof TimeoutException
        || status == 429
        || status == 503;
  }

  static boolean saysNotSent(@Nullable Throwable cause) {
    return cause instanceof NotSentException
        || (cause instanceof NotSent said && said.isBelieved());
  }

  static @Nullable Throwable unwrap(@Nullable Throwable thrown) {
    Throwable cause = thrown;
    while ((cause instanceof CompletionException || cause instanceof ExecutionException)
        && cause.getCause() != null) {
      cause = cause.getCause();
    }
    return cause;
  }
}
