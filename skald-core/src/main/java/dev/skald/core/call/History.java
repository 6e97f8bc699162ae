package dev.skald.core.call;

import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.List;

/**
 * What has been tried of a {@link Call}.
 *
 * @param firstAt a time that had passed when it was marked as possibly made, or 0 if no attempt can
 *     have reached the service
 * @param failures the attempts that were seen to fail
 * @param attempts the attempts that were begun, those of failed leaders included
 * @param attemptsGranted how many attempts an operator has allowed, whatever the action's policy
 * @param newKeys how often an operator has had it repeated under a new key
 * @param lastFailure why the last attempt failed, or empty
 * @param requests what may have been sent under its present key
 * @param leftOpen whether an attempt may have gone on unseen though the counts don't show it. The
 *     call stores it, from format 3.
 */
public record History(
    long firstAt,
    int failures,
    int attempts,
    int attemptsGranted,
    int newKeys,
    String lastFailure,
    List<SavedRequest> requests,
    boolean leftOpen) {
  static final History NONE = new History(0, 0, 0, 0, 0, "", List.of(), false);

  static History read(Input in, byte[] actionBody) {
    long firstAt = in.varlong();
    int failures = in.varint();
    if (in.remaining() == 0) { // Format 1 ends here.
      return new History(
          firstAt, failures, firstAt == 0 ? 0 : failures + 1, 0, 0, "", List.of(), false);
    }
    return new History(
        firstAt,
        failures,
        in.varint(),
        in.varint(),
        in.varint(),
        in.string(),
        in.list(item -> SavedRequest.read(item, actionBody)),
        false);
  }

  void writeTo(Output out, byte[] actionBody) {
    out.varint(firstAt).varint(failures).varint(attempts).varint(attemptsGranted).varint(newKeys);
    out.string(lastFailure).varint(requests.size());
    for (SavedRequest request : requests) {
      request.writeTo(out, actionBody);
    }
  }

  int weight() {
    int weight = lastFailure.length();
    for (SavedRequest request : requests) {
      weight += request.weight();
    }
    return weight;
  }

  /** Whether an attempt may have been applied. */
  boolean inDoubt() {
    return firstAt != 0;
  }

  /** With one more attempt begun. {@code date} is that of the first that may have been made. */
  History begun(long date) {
    return new History(
        date, failures, attempts + 1, attemptsGranted, newKeys, lastFailure, requests, leftOpen);
  }

  /** Takes back the count of an attempt of which nothing could run. */
  History notBegun() {
    return new History(
        firstAt, failures, attempts - 1, attemptsGranted, newKeys, lastFailure, requests, leftOpen);
  }

  History withLeftOpen() {
    return new History(
        firstAt, failures, attempts, attemptsGranted, newKeys, lastFailure, requests, true);
  }

  History dated(long date) {
    return new History(
        date, failures, attempts, attemptsGranted, newKeys, lastFailure, requests, leftOpen);
  }

  History sending(List<SavedRequest> saved) {
    return new History(
        firstAt, failures, attempts, attemptsGranted, newKeys, lastFailure, saved, leftOpen);
  }

  History failed(String reason) {
    return new History(
        firstAt, failures + 1, attempts, attemptsGranted, newKeys, reason, requests, leftOpen);
  }

  /** It is now known that no attempt was applied. */
  History neverApplied() {
    return new History(
        0, failures, attempts, attemptsGranted, newKeys, lastFailure, List.of(), false);
  }

  History grantedOneMore() {
    return new History(
        firstAt, failures, attempts, attempts + 1, newKeys, lastFailure, requests, leftOpen);
  }

  /** With room for one more attempt than {@code limit}, or than was granted before. */
  History grantedBeyond(int limit) {
    int granted = Math.max(limit, attemptsGranted) + 1;
    return new History(
        firstAt, failures, attempts, granted, newKeys, lastFailure, requests, leftOpen);
  }

  History underNewKey() {
    return new History(0, 0, 0, 0, newKeys + 1, "", List.of(), false);
  }
}
