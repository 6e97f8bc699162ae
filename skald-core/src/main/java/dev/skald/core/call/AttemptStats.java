package dev.skald.core.call;

import dev.skald.core.call.outgoing.CallProgress;
import dev.skald.core.call.outgoing.SavedRequest;
import dev.skald.core.call.outgoing.Successor;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;

/**
 * What has been tried of the action that a {@link Call} has reached.
 *
 * @param firstAt a time that had passed when it was marked as possibly made, or 0 if no attempt can
 *     have reached the service
 * @param failures the attempts that were seen to fail
 * @param attempts the attempts that were begun, those of failed leaders included
 * @param attemptsGranted how many attempts an operator has allowed, whatever the action's policy
 * @param newKeys how often an operator has had it repeated under a new key
 * @param lastFailure why the last attempt failed, or empty
 * @param progress what may have been sent under its present key, and the hand-overs before that
 * @param leftOpen whether an attempt may have gone on unseen though the counts don't show it.
 * @param earlierAttempts those before the last hand-over or repeat, where {@code attempts} starts
 *     anew
 */
public record AttemptStats(
    long firstAt,
    int failures,
    int attempts,
    int attemptsGranted,
    int newKeys,
    String lastFailure,
    CallProgress progress,
    boolean leftOpen,
    int earlierAttempts) {
  static final AttemptStats NONE = new AttemptStats(0, 0, 0, 0, 0, "", CallProgress.NONE, false, 0);

  static AttemptStats read(Input in, byte[] actionBody, String callKey) {
    long firstAt = in.varlong();
    int attempts = in.varint();
    CallProgress progress = CallProgress.read(in, actionBody, callKey);
    return in.bool()
        ? new AttemptStats(
            firstAt,
            in.varint(),
            attempts,
            in.varint(),
            in.varint(),
            in.string(),
            progress,
            in.bool(),
            in.varint())
        : new AttemptStats(firstAt, 0, attempts, 0, 0, "", progress, false, 0);
  }

  void writeTo(Output out, byte[] actionBody, String callKey) {
    progress.writeTo(out.varint(firstAt).varint(attempts), actionBody, callKey);
    boolean troubled =
        (failures | attemptsGranted | newKeys | earlierAttempts) != 0
            || !lastFailure.isEmpty()
            || leftOpen;
    out.bool(troubled);
    if (troubled) {
      out.varint(failures).varint(attemptsGranted).varint(newKeys).string(lastFailure);
      out.bool(leftOpen).varint(earlierAttempts);
    }
  }

  /** The number of the last attempt that was begun. No number is used twice in a call. */
  int allAttempts() {
    return earlierAttempts + attempts;
  }

  int weight() {
    return lastFailure.length() + progress.weight();
  }

  /** Whether nothing of the call can have been applied, so that its saga may simply drop it. */
  boolean mayBeDropped() {
    return !inDoubt() && progress.successor() == null;
  }

  /** Whether an attempt may have been applied. */
  boolean inDoubt() {
    return firstAt != 0;
  }

  /** With one more attempt begun. {@code date} is that of the first that may have been made. */
  AttemptStats begun(long date) {
    return new AttemptStats(
        date,
        failures,
        attempts + 1,
        attemptsGranted,
        newKeys,
        lastFailure,
        progress,
        leftOpen,
        earlierAttempts);
  }

  /** Takes back the count of an attempt of which nothing could run. */
  AttemptStats notBegun() {
    return new AttemptStats(
        firstAt,
        failures,
        attempts - 1,
        attemptsGranted,
        newKeys,
        lastFailure,
        progress,
        leftOpen,
        earlierAttempts);
  }

  public AttemptStats withLeftOpen() {
    return new AttemptStats(
        firstAt,
        failures,
        attempts,
        attemptsGranted,
        newKeys,
        lastFailure,
        progress,
        true,
        earlierAttempts);
  }

  AttemptStats dated(long date) {
    return new AttemptStats(
        date,
        failures,
        attempts,
        attemptsGranted,
        newKeys,
        lastFailure,
        progress,
        leftOpen,
        earlierAttempts);
  }

  AttemptStats with(CallProgress changed) {
    return new AttemptStats(
        firstAt,
        failures,
        attempts,
        attemptsGranted,
        newKeys,
        lastFailure,
        changed,
        leftOpen,
        earlierAttempts);
  }

  AttemptStats failed(String reason) {
    return new AttemptStats(
        firstAt,
        failures + 1,
        attempts,
        attemptsGranted,
        newKeys,
        reason,
        progress,
        leftOpen,
        earlierAttempts);
  }

  /**
   * It is now known that no attempt was applied.
   *
   * @param received the requests that the service may have seen, and so may have bound their keys
   *     to
   */
  AttemptStats neverApplied(List<SavedRequest> received) {
    return new AttemptStats(
        0,
        failures,
        attempts,
        attemptsGranted,
        newKeys,
        lastFailure,
        progress.unapplied().sending(received),
        false,
        earlierAttempts);
  }

  /** The service has refused every attempt that it received. */
  AttemptStats refused() {
    return neverApplied(progress.requests());
  }

  AttemptStats grantedOneMore() {
    return new AttemptStats(
        firstAt,
        failures,
        attempts,
        attempts + 1,
        newKeys,
        lastFailure,
        progress,
        leftOpen,
        earlierAttempts);
  }

  /** The next action has a key of its own, so nothing has been tried under it. */
  AttemptStats handedTo(Successor next) {
    return new AttemptStats(0, 0, 0, 0, newKeys, "", progress.handedTo(next), false, allAttempts());
  }

  /** As if nothing had been tried, but under the same key. */
  AttemptStats afresh() {
    return new AttemptStats(0, 0, 0, 0, newKeys, "", progress.unapplied(), false, allAttempts());
  }

  AttemptStats underNewKey() {
    return new AttemptStats(
        0, 0, 0, 0, newKeys + 1, "", progress.unapplied(), false, allAttempts());
  }
}
