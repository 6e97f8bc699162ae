package dev.skald.core.replication;

/** Says when a replica should stand. Replicas take turns, so that votes seldom split. */
final class ElectionTimer {
  /** Lets the preferred leader win the first election. */
  private static final long HEAD_START = 500;

  /** Clients are waiting, and the preferred leader may be a newcomer that is not yet level. */
  private static final long HEAD_START_AFTER_MOVE = 50;

  private static final long TURN = 50;
  private static final long NOISE = 20;
  private static final long PRE_VOTE = 100;
  private static final long FIRST_ELECTION = 200;
  private static final int MAX_DOUBLINGS = 4;

  private final ReplicaContext context;
  private final Runnable due;
  private long deadline;
  private int lastLeader = Replica.NOBODY;
  private int elections;
  private int yieldedInTerm;

  /** {@code due} may be run early, and must ask {@link #expired}. */
  ElectionTimer(ReplicaContext context, Runnable due) {
    this.context = context;
    this.due = due;
    long headStart = context.spec.generation() == 0 ? HEAD_START : HEAD_START_AFTER_MOVE;
    deadline = context.now() + (turn() == 0 ? 0 : headStart + stagger());
  }

  /** If the time has come, says so once. */
  boolean expired() {
    if (context.now() < deadline) {
      return false;
    }
    preVoteBegan();
    return true;
  }

  /** Allows a short while for the answers. */
  void preVoteBegan() {
    deadline = context.now() + PRE_VOTE + random(PRE_VOTE);
  }

  /** Arranges a call for a deadline that falls before the next tick. */
  void tick() {
    long left = deadline - context.now();
    if (left < Timing.TICK) {
      context.after(Math.max(0, left), due);
    }
  }

  void heard(int leader) {
    lastLeader = leader;
    elections = 0;
    deadline = context.now() + Timing.LEADER_TIMEOUT + stagger();
  }

  /** Stands after {@code millis} and its turn, unless a leader is heard first. */
  void hurry(long millis) {
    deadline = Math.min(deadline, context.now() + millis + stagger());
    tick();
  }

  /** Gives an election time to finish, and more each time, in case disks or links are slow. */
  void electionBegan() {
    long timeout = FIRST_ELECTION << Math.min(elections++, MAX_DOUBLINGS);
    deadline = context.now() + timeout + random(timeout);
  }

  /** The disk may have used up the election's time, and the answer has yet to come. */
  void voteLeft() {
    deadline = Math.max(deadline, context.now() + FIRST_ELECTION);
  }

  /** Lets a peer go first, and says so, but once a term: it may be unable to hear the answers. */
  boolean grantedPreVote(int term) {
    if (term <= yieldedInTerm) {
      return false;
    }
    yieldedInTerm = term;
    deadline = Math.max(deadline, context.now() + FIRST_ELECTION + stagger());
    return true;
  }

  private long stagger() {
    return turn() * TURN + random(NOISE);
  }

  /** This replica's place in the order of preference, leaving out the leader being replaced. */
  private int turn() {
    if (context.wouldRatherFollow()) {
      return context.spec.nodes().size();
    }
    int place = context.succession.indexOf(context.node);
    int replaced = context.succession.indexOf(lastLeader);
    return replaced >= 0 && replaced < place ? place - 1 : place;
  }

  private long random(long bound) {
    return context.loop.random().nextLong(bound);
  }
}
