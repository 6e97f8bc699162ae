package dev.skald.core.call;

import dev.skald.core.call.outgoing.SavedRequest;
import dev.skald.core.call.outgoing.Successor;
import dev.skald.core.call.outgoing.Trail;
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
 * @param trail what may have been sent under its present key, and the hand-overs before that
 * @param leftOpen whether an attempt may have gone on unseen though the counts don't show it.
 * @param earlierAttempts those before the last hand-over or repeat, where {@code attempts} starts
 *     anew
 */
public record History(
    long firstAt,
    int failures,
    int attempts,
    int attemptsGranted,
    int newKeys,
    String lastFailure,
    Trail trail,
    boolean leftOpen,
    int earlierAttempts) {
  static final History NONE = new History(0, 0, 0, 0, 0, "", Trail.NONE, false, 0);

  static History read(Input in, byte[] actionBody, String callKey) {
    long firstAt = in.varlong();
    int attempts = in.varint();
    Trail trail = Trail.read(in, actionBody, callKey);
    return in.bool()
        ? new History(
            firstAt,
            in.varint(),
            attempts,
            in.varint(),
            in.varint(),
            in.string(),
            trail,
            in.bool(),
            in.varint())
        : new History(firstAt, 0, attempts, 0, 0, "", trail, false, 0);
  }

  void writeTo(Output out, byte[] actionBody, String callKey) {
    trail.writeTo(out.varint(firstAt).varint(attempts), actionBody, callKey);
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
    return lastFailure.length() + trail.weight();
  }

  /** Whether nothing of the call can have been applied, so that its saga may simply drop it. */
  boolean mayBeDropped() {
    return !inDoubt() && trail.successor() == null;
  }

  /** Whether an attempt may have been applied. */
  boolean inDoubt() {
    return firstAt != 0;
  }

  /** With one more attempt begun. {@code date} is that of the first that may have been made. */
  History begun(long date) {
    return new History(
        date,
        failures,
        attempts + 1,
        attemptsGranted,
        newKeys,
        lastFailure,
        trail,
        leftOpen,
        earlierAttempts);
  }

  /** Takes back the count of an attempt of which nothing could run. */
  History notBegun() {
    return new History(
        firstAt,
        failures,
        attempts - 1,
        attemptsGranted,
        newKeys,
        lastFailure,
        trail,
        leftOpen,
        earlierAttempts);
  }

  public History withLeftOpen() {
    return new History(
        firstAt,
        failures,
        attempts,
        attemptsGranted,
        newKeys,
        lastFailure,
        trail,
        true,
        earlierAttempts);
  }

  History dated(long date) {
    return new History(
        date,
        failures,
        attempts,
        attemptsGranted,
        newKeys,
        lastFailure,
        trail,
        leftOpen,
        earlierAttempts);
  }

  History with(Trail changed) {
    return new History(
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

  History failed(String reason) {
    return new History(
        firstAt,
        failures + 1,
        attempts,
        attemptsGranted,
        newKeys,
        reason,
        trail,
        leftOpen,
        earlierAttempts);
  }

  /**
   * It is now known that no attempt was applied.
   *
   * @param received the requests that the service may have seen, and so may have bound their keys
   *     to
   */
  History neverApplied(List<SavedRequest> received) {
    return new History(
        0,
        failures,
        attempts,
        attemptsGranted,
        newKeys,
        lastFailure,
        trail.unapplied().sending(received),
        false,
        earlierAttempts);
  }

  /** The service has refused every attempt that it received. */
  History refused() {
    return neverApplied(trail.requests());
  }

  History grantedOneMore() {
    return new History(
        firstAt,
        failures,
        attempts,
        attempts + 1,
        newKeys,
        lastFailure,
        trail,
        leftOpen,
        earlierAttempts);
  }

  /** The next action has a key of its own, so nothing has been tried under it. */
  History handedTo(Successor next) {
    return new History(0, 0, 0, 0, newKeys, "", trail.handedTo(next), false, allAttempts());
  }

  /** As if nothing had been tried, but under the same key. */
  History afresh() {
    return new History(0, 0, 0, 0, newKeys, "", trail.unapplied(), false, allAttempts());
  }

  History underNewKey() {
    return new History(0, 0, 0, 0, newKeys + 1, "", trail.unapplied(), false, allAttempts());
  }
}
