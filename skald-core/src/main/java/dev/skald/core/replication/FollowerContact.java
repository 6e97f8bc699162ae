package dev.skald.core.replication;

/** When a leader last heard from one follower, and which of its messages that has answered. */
final class FollowerContact {
  private final ReplicaContext context;

  /**
   * When it last answered, or else when the term began, which gives it the benefit of the doubt.
   */
  private long heardAt;

  private long answeringUntil = Long.MIN_VALUE;

  /** The silence after which it is gone. That is shorter once its connection has broken. */
  private long patience = Timing.EXCLUSION;

  /** When it last answered another follower. */
  private long foundAt;

  private long answeredRound = RaftMessage.NO_ROUND;

  /** A round that is yet to be answered, if any, and when it was sent. */
  private long timedRound = RaftMessage.NO_ROUND;

  private long timedRoundSentAt;
  private long confirmedAt = Long.MIN_VALUE;

  FollowerContact(ReplicaContext context) {
    this.context = context;
    heardAt = context.now();
    foundAt = heardAt - Timing.EXCLUSION;
  }

  void sent(long round) {
    if (timedRound == RaftMessage.NO_ROUND) {
      timedRound = round;
      timedRoundSentAt = context.now();
    }
  }

  void heard(long round) {
    heardAt = context.now();
    answeringUntil = heardAt + Timing.MISSED_BEATS;
    patience = Timing.EXCLUSION;
    answeredRound = Math.max(answeredRound, round);
    if (timedRound != RaftMessage.NO_ROUND && round >= timedRound) {
      confirmedAt = timedRoundSentAt;
      timedRound = RaftMessage.NO_ROUND;
    }
  }

  /** Its connection has broken. */
  void suspect() {
    patience = Timing.MISSED_BEATS;
  }

  /** It has answered another follower. */
  void found() {
    foundAt = context.now();
  }

  long heardAt() {
    return heardAt;
  }

  boolean heardWithin(long millis) {
    return context.now() - heardAt < millis;
  }

  /** Whether it has really been heard from lately. */
  boolean answering() {
    return context.now() < answeringUntil;
  }

  /** Whether it is in touch with another follower, and so could help replace the leader. */
  boolean answersTheOther() {
    return context.now() - foundAt < Timing.EXCLUSION;
  }

  /** Whether it has been silent for long enough to be left out. */
  boolean gone() {
    return !heardWithin(patience) && !answersTheOther();
  }

  /** The latest round that it has answered in this term. */
  long answeredRound() {
    return answeredRound;
  }

  /** When a message was sent that it has answered in this term. */
  long confirmedAt() {
    return confirmedAt;
  }
}
