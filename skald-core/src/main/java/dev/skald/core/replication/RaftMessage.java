package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the replicas of a shard say to each other. Any may be lost, repeated or late. */
sealed interface RaftMessage {
  /**
   * The round of a reply that answers no particular {@link AppendEntries}, and acknowledges
   * nothing.
   */
  long NO_ROUND = 0;

  /**
   * Entries that follow {@code previous}, or a heartbeat if there are none.
   *
   * @param round grows through the leader's term, and comes back in the reply
   * @param allInSync whether the leader finds more than a quorum fit to lead
   */
  record AppendEntries(
      int term,
      long round,
      Position previous,
      long committed,
      boolean allInSync,
      List<Log.Entry> entries)
      implements RaftMessage {}

  /** The follower has synced the leader's log up to {@code index}. */
  record AppendAccepted(int term, long round, long index, Readiness readiness)
      implements RaftMessage {
    /** Acknowledges nothing, and only shows that the follower is at work. */
    static AppendAccepted busy(int term, boolean full) {
      return new AppendAccepted(term, NO_ROUND, 0, full ? Readiness.FULL : Readiness.FOLLOWING);
    }
  }

  /** The follower lacks the previous entry, and suggests going on after {@code hint}. */
  record AppendRejected(int term, long round, long hint) implements RaftMessage {}

  /**
   * Asks for a vote in {@code term}.
   *
   * @param preVote a trial, which changes nothing
   * @param sticky whether a voter that still hears a leader should refuse
   */
  record RequestVote(int term, Position last, boolean preVote, boolean sticky)
      implements RaftMessage {}

  /** A grant carries the term asked for, and a refusal the voter's own. */
  record Vote(int term, boolean preVote, boolean granted) implements RaftMessage {}

  /** The leader asks a follower whose log ends at {@code last} to stand at once. */
  record TimeoutNow(int term, Position last) implements RaftMessage {}

  /** The leader of {@code term} has stepped down, so there is no need to wait for a time-out. */
  record SteppedDown(int term) implements RaftMessage {}

  /** The follower answers more slowly than the others do: {@code lag} is not {@code NONE}. */
  record Lagging(int term, Lag lag) implements RaftMessage {}

  /** A leader that can't hear {@code member} asks another follower, who passes it on. */
  record Seek(int member) implements RaftMessage {}

  /** Answers a {@link Seek}, by the same way: {@code member} is running, and could vote. */
  record Found(int member) implements RaftMessage {}

  /** A replica that has just started asks what its peer has. */
  record Probe(long nonce) implements RaftMessage {}

  /** A {@link Probe} or a {@link Report} that a third member passes on, around a failed link. */
  record Detour(int from, int to, RaftMessage message) implements RaftMessage {}

  /**
   * Answers a {@link Probe}. It may overstate, but never understates.
   *
   * @param provenOut the members that the sender's log proves to be left out
   * @param sound whether the sender has read its log, and is not rebuilding
   * @param warm see {@link Replica.Owner#cold}
   * @param run null in a group of three
   */
  record Report(
      long nonce,
      int term,
      Position last,
      List<Integer> provenOut,
      boolean sound,
      boolean warm,
      @Nullable Run run)
      implements RaftMessage {
    /**
     * The sender since it last started.
     *
     * @param storeless whether its log ends in entries that it can't apply
     */
    record Run(long id, boolean caughtUp, boolean storeless) {}

    boolean storeless() {
      return run != null && run.storeless();
    }
  }

  /**
   * A replica that must clear its log offers the entries after its last known commit, as their
   * leader might have sent them. There is at least one.
   */
  record Tail(long nonce, AppendEntries append) implements RaftMessage {
    Position end() {
      Log.Entry last = append.entries().getLast();
      return new Position(last.term(), last.index());
    }
  }

  /** Says that the peer has synced a log as good as the {@link Tail}, or else that it can't. */
  record TailAnswer(long nonce, boolean taken) implements RaftMessage {}

  /** The leader has a snapshot to be pulled. Ids grow through its term. */
  record Offer(int term, long id, Position position, List<Store.Part> parts)
      implements RaftMessage {}

  /** Asks for the chunk that starts at {@code offset} in a part of an {@link Offer}. */
  record Pull(int term, long id, int part, long offset) implements RaftMessage {}

  /** Answers a {@link Pull}. */
  record Chunk(Pull pull, byte[] bytes) implements RaftMessage {}
}
