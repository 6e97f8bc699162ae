package dev.skald.core.routing;

import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;

/** One gateway's search for the leader of a shard, from the first request that it had to hold. */
final class LeaderSearch {
  static final String NO_LEADER = "the shard has no leader that answers";

  /** An ordinary election is over within this long. */
  private static final long PATIENCE_MILLIS = 2000;

  /** The time to ask every replica, since one that is cut off knows of no leader either. */
  private static final long LEAST_MILLIS = 150;

  /** It goes on for this long after the last request. */
  private static final long LINGER_MILLIS = 5000;

  /**
   * A question that has had no answer is repeated so soon that lost frames don't use up its time.
   */
  private static final long REPEAT_MILLIS = 100;

  private final long beganAt;
  private long askedAt;
  private long wantedAt;

  /** The last moment at which any replica that has answered knew of a leader. */
  private long ledUntil = Long.MIN_VALUE;

  private String trouble = "";
  private int troubledNode;

  /** Whether requests no longer wait for it. */
  boolean failed;

  LeaderSearch(long now) {
    beganAt = askedAt = wantedAt = now;
  }

  /** Whether to ask for the leader now. */
  boolean asks(boolean unanswered, long now) {
    boolean due = !unanswered || (!failed && now - askedAt >= REPEAT_MILLIS);
    askedAt = due ? now : askedAt;
    return due;
  }

  void wanted(long now) {
    wantedAt = now;
  }

  /** A replica has said until when it had a leader, and perhaps why it has none. */
  void heard(int node, long itsLedUntil, String itsTrouble) {
    ledUntil = Math.max(ledUntil, itsLedUntil);
    if (!itsTrouble.isEmpty()) {
      trouble = ": " + itsTrouble;
      troubledNode = node;
    } else if (node == troubledNode) {
      trouble = "";
    }
  }

  void review(long now) {
    long since = ledUntil == Long.MIN_VALUE ? beganAt : Math.min(beganAt, ledUntil);
    failed = now - since >= PATIENCE_MILLIS && now - beganAt >= LEAST_MILLIS;
  }

  boolean forgotten(long now) {
    return now - wantedAt >= LINGER_MILLIS;
  }

  Response refusal() {
    return trouble.isEmpty() ? Response.LEADERLESS : Response.problem(ResultCode.BUSY, reason());
  }

  String reason() {
    return NO_LEADER + trouble;
  }
}
