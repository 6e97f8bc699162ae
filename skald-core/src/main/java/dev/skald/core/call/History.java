package dev.skald.core.call;

import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;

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
 * @param leftOpen whether an attempt may have gone on unseen though the counts don't show it. The
 *     call stores it.
 */
public record History(
    long firstAt,
    int failures,
    int attempts,
    int attemptsGranted,
    int newKeys,
    String lastFailure,
    Trail trail,
    boolean leftOpen) {
  static final History NONE = new History(0, 0, 0, 0, 0, "", Trail.NONE, false);

  static History read(Input in, byte[] actionBody) {
    return new History(
        in.varlong(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.string(),
        Trail.read(in, actionBody),
        false);
  }

  void writeTo(Output out, byte[] actionBody) {
    out.varint(firstAt).varint(failures).varint(attempts).varint(attemptsGranted).varint(newKeys);
    trail.writeTo(out.string(lastFailure), actionBody);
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
        date, failures, attempts + 1, attemptsGranted, newKeys, lastFailure, trail, leftOpen);
  }

  /** Takes back the count of an attempt of which nothing could run. */
  History notBegun() {
    return new History(
        firstAt, failures, attempts - 1, attemptsGranted, newKeys, lastFailure, trail, leftOpen);
  }

  History withLeftOpen() {
    return new History(
        firstAt, failures, attempts, attemptsGranted, newKeys, lastFailure, trail, true);
  }

  History dated(long date) {
    return new History(
        date, failures, attempts, attemptsGranted, newKeys, lastFailure, trail, leftOpen);
  }

  History with(Trail changed) {
    return new History(
        firstAt, failures, attempts, attemptsGranted, newKeys, lastFailure, changed, leftOpen);
  }

  History failed(String reason) {
    return new History(
        firstAt, failures + 1, attempts, attemptsGranted, newKeys, reason, trail, leftOpen);
  }

  /** It is now known that no attempt was applied. */
  History neverApplied() {
    return new History(
        0, failures, attempts, attemptsGranted, newKeys, lastFailure, trail.unapplied(), false);
  }

  History grantedOneMore() {
    return new History(
        firstAt, failures, attempts, attempts + 1, newKeys, lastFailure, trail, leftOpen);
  }

  /** The next action has a key of its own, so nothing has been tried under it. */
  History handedTo(Successor next) {
    return new History(0, 0, 0, 0, newKeys, "", trail.handedTo(next), false);
  }

  /** As if nothing had been tried, but under the same key. */
  History afresh() {
    return new History(0, 0, 0, 0, newKeys, "", trail.unapplied(), false);
  }

  History underNewKey() {
    return new History(0, 0, 0, 0, newKeys + 1, "", trail.unapplied(), false);
  }
}
