package dev.skald.core.call.outgoing;

import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.api.RetryLater;
import java.util.ArrayList;
import java.util.List;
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
  private boolean abandoned;
  private boolean harmless;
  private @Nullable Throwable failure;

  /** Whether it was answered, but its reader could not tell the outcome, as of a 202. */
  private boolean pending;

  /** Whether the service took it, and its reader then asked for a retry. */
  private boolean processing;

  /**
   * Whether a reader has made a result of its answer, as of a 400 for "already refunded". A 401 or
   * 403 counts only until the action sends it again.
   */
  private boolean accepted;

  /** Whether it has been applied or accepted, and the action has not sent it again since. */
  private boolean succeededLast;

  /** That of an answer after which the service may still be at work on it, or 0. */
  private int openStatus;

  /** That of the latest answer, or 0 if the latest send had none. */
  private int lastStatus;

  /** The stages on which a timed wait for it has run out, and which the action has yet to read. */
  private final List<Object> unreadStages = new ArrayList<>(0);

  /**
   * @param inDoubt whether an earlier attempt may have had this effect
   */
  Fate(boolean inDoubt) {
    this.inDoubt = inDoubt;
  }

  /** Whether an answer says that the service could not deal with the request, whoever reads it. */
  public static boolean asksForRetry(int status) {
    return status >= 500 || status == 408 || status == 429;
  }

  /** Whether an answer says that the service did not let the request in. */
  private static boolean turnsAway(int status) {
    return status == 401 || status == 403 || status == 429;
  }

  /** Whether the service may have taken a request that was so answered and read. */
  private static boolean leavesOpen(int status, @Nullable Throwable thrown) {
    // HTTP forbids a server to act on a request whose precondition has failed.
    return !turnsAway(status)
        && !(thrown instanceof Refusal)
        && (status != 412 || thrown instanceof RetryLater);
  }

  /** It is on its way. An action may send one request several times. */
  synchronized void begun() {
    open++;
    succeededLast = false;
  }

  /**
   * The action is about to hear how it ended.
   *
   * @param answer null for blocking work, or if there was none
   * @param thrown why there was no answer, or what its reader or the work threw
   */
  public synchronized void ended(
      Http.@Nullable Response answer, @Nullable Throwable thrown, boolean neverLeft) {
    open--;
    int status = answer == null ? 0 : answer.status();
    lastStatus = status;
    if (openStatus == 0 || status / 100 == 2) {
      openStatus = leavesOpen(status, thrown) ? status : 0;
    }
    if (thrown != null) {
      failure = thrown;
    } else if (answer != null && status / 100 != 2) {
      failure = answer.retryLater();
    } else {
      applied = true;
      succeededLast = true;
      return;
    }
    if (answer != null && !turnsAway(status)) {
      boolean later = thrown instanceof RetryLater;
      processing |= status < 400 && later;
      pending |= later || (status < 400 && thrown != null && !(thrown instanceof Refusal));
    }
    refused |= thrown instanceof Refusal;
    refusedForGood |= thrown instanceof Refusal refusal && refusal.isKeyChecked();
    inDoubt |= !neverLeft && !turnsAway(status) && !(thrown instanceof Refusal && status < 500);
  }

  /** The action's own reader has returned a result for an answer with that status. */
  public synchronized void read(int status) {
    succeededLast |= !asksForRetry(status);
    accepted |= !asksForRetry(status) && !turnsAway(status);
  }

  /** The action has declared that the call's outcome does not depend on it. */
  public synchronized void declareHarmless() {
    harmless = true;
  }

  /** The action has stopped waiting for it, so nothing that it does next rests on the answer. */
  public synchronized void abandon() {
    abandoned = true;
  }

  /** A timed wait on that stage has run out. It is abandoned until the action reads that stage. */
  synchronized void abandonUntilRead(Object stage) {
    if (!unreadStages.contains(stage)) {
      unreadStages.add(stage);
    }
  }

  synchronized void stageRead(Object stage) {
    unreadStages.remove(stage);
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
    return !isAbandoned()
        && !isUndecided()
        && (applied || refusedForGood || (refused && open == 0 && !inDoubt));
  }

  /** Whether the service may have taken it, and a resend has not told what became of that. */
  private boolean isUndecided() {
    return openStatus != 0
        && openStatus != lastStatus
        && !refusedForGood
        && !(applied && succeededLast);
  }

  /** Whether it had a 2xx that no reader rejected, or is blocking work that returned. */
  public synchronized boolean isApplied() {
    return applied;
  }

  /** {@code answered} says that the action's refusal counts as its reader's. */
  synchronized boolean isPending(boolean answered) {
    return (isUndecided() || (answered ? processing : pending)) && !harmless && !settled();
  }

  synchronized boolean isHarmless() {
    return harmless;
  }

  synchronized boolean isAbandoned() {
    return (abandoned || !unreadStages.isEmpty()) && !harmless;
  }

  /** Whether the action has yet to hear of it, and must. */
  synchronized boolean isAwaited() {
    return open > 0 && !harmless;
  }

  /** Whether the action has given up on it unsettled, so that a later attempt may apply it. */
  synchronized boolean isLeftUnsettled() {
    return isAbandoned() || ((failure() != null || isUndecided()) && !allowsResult(false));
  }

  /** An action may make a result of a refusal, but an undo that was refused has undone nothing. */
  synchronized boolean allowsResult(boolean ofUndo) {
    return harmless || (!isAbandoned() && (succeededLast || (!ofUndo && settled())));
  }

  /** Whether it has had an effect that a refusal of the call would leave behind. */
  synchronized boolean stands() {
    return (applied || ((accepted || succeededLast) && !refusedForGood)) && !harmless;
  }

  synchronized boolean isRefusedForGood() {
    return refusedForGood;
  }
}
