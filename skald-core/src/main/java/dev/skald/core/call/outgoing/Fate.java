package dev.skald.core.call.outgoing;

import dev.skald.api.Refusal;
import dev.skald.api.RetryLater;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What one attempt knows of a request that it has asked for, or of some blocking work. Any thread
 * may use it.
 */
public final class Fate {
  private int open;
  private boolean applied;
  private boolean refused;
  private boolean refusedForGood;
  private boolean inDoubt;
  private @Nullable Throwable failure;

  /**
   * @param inDoubt whether an earlier attempt may have had this effect
   */
  Fate(boolean inDoubt) {
    this.inDoubt = inDoubt;
  }

  /** It is on its way. An action may send one request several times. */
  synchronized void begun() {
    open++;
  }

  /**
   * The action is about to hear how it ended.
   *
   * @param status the answer's, or 0 for blocking work or if there was none
   * @param thrown why there was no answer, or what its reader or the work threw
   */
  public synchronized void ended(int status, @Nullable Throwable thrown, boolean neverLeft) {
    open--;
    if (thrown == null && (status == 0 || status / 100 == 2)) {
      applied = true;
      return;
    }
    failure =
        thrown != null ? thrown : new RetryLater("the service answered " + status, Duration.ZERO);
    refused |= thrown instanceof Refusal;
    refusedForGood |= thrown instanceof Refusal refusal && refusal.isKeyChecked();
    inDoubt |= !neverLeft && !(thrown instanceof Refusal && status < 500);
  }

  /** Why it was not applied, or is not known to be; or null if it was, or has yet to end. */
  synchronized @Nullable Throwable failure() {
    return applied ? null : failure;
  }

  /**
   * Whether it was applied, or refused for every attempt. One that merely never left is not
   * settled: a decision that rested on that would come out otherwise after a restore.
   */
  synchronized boolean settled() {
    return applied || refusedForGood || (refused && open == 0 && !inDoubt);
  }
}
