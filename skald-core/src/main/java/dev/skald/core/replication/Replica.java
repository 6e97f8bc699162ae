package dev.skald.core.replication;

import dev.skald.core.memory.Budgets;
import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.scheduler.Pace;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One node's member of one shard's Raft group, whose members never change. On a node outside the
 * group it is a learner, which only takes the log. Use it only on its loop.
 */
public interface Replica {
  /** The value of {@link #leader} when none is known. */
  int NOBODY = -1;

  /** More terms than a group could run through with no member knowing that it has ended. */
  int TERMS_BETWEEN_GROUPS = 10_000;

  /** What a replica needs from its shard. The shard may call the replica back from any of these. */
  interface Owner {
    /** Whether every member reads that format. */
    boolean writes(int format);

    /** Whether an empty replica may be one that missed a split or a move, and has lost nothing. */
    default boolean mayStartEmpty() {
      return false;
    }

    /**
     * Starts a frame that will reach the peer's {@link Replica#receive} at the first byte added.
     */
    Output newFrame(int capacity);

    /** Throws MalformedException if a peer's entry could not be applied, before it is logged. */
    default void check(byte[] payload) {}

    /**
     * Whether the frame that is being received shows that {@code peer} had lately heard from this
     * replica. If not, it may be a leader that has been suspended, and dates entries in the past.
     */
    default boolean knowsTheTime(int peer) {
      return true;
    }

    /** This node's wall clock. Raft only hands it back, in {@link #verdict}. */
    default long date() {
      return 0;
    }

    /**
     * The payload of the entry that opens this replica's term, after a batch whose leader may have
     * dated it in the past.
     *
     * @param takenAt when this replica took the batch, or empty if no follower is known to have
     */
    default byte[] verdict(OptionalLong takenAt) {
      return Bytes.EMPTY;
    }

    /** How much of a round trip to {@code peer} is only distance, and no sign of a slow host. */
    default long distanceMillis(int peer) {
      return 0;
    }

    /**
     * Gives every committed entry after the store's position, in order. One that opens a term is
     * empty, or a {@link #verdict}.
     */
    void apply(Position position, byte[] payload);

    /**
     * As {@link #apply}, for an entry that leaves a member out or takes it back. The owner need
     * only keep the last one with its state, so that it outlasts the log and goes with snapshots.
     */
    void applyMembership(Position position, byte[] entry);

    /** The last entry given to {@link #applyMembership} in the applied state, or an empty one. */
    byte[] membership();

    /** Answers {@link Replica#confirm}. */
    void confirmed();

    /** Whether to take no more entries for now, because applied ones are not yet checkpointed. */
    boolean backlogged();

    /**
     * Whether the node has room for one more applied entry. If not, it is also {@link #backlogged}.
     * It is asked before each, since an append may unpack to hundreds of times its size. A leader's
     * own entries are applied regardless.
     */
    boolean hasRoomToApply();

    /** Those of its node. */
    default Budgets budgets() {
      return new Budgets(Budgets.BOUNDLESS);
    }

    /** Whether its node is still warming up. It is then reluctant to lead, if a peer is warm. */
    default boolean cold() {
      return false;
    }

    /** Whether its node is too busy to take over all that a peer leads. */
    default boolean busy() {
      return false;
    }

    /** Its node's, which snapshots and old entries wait for. */
    Pace copyingPace();

    /** Whether to begin fetching a snapshot now. If not, it is offered again. */
    boolean mayFetch();

    /** Whether a peer may be sent a snapshot now, and so skip the entries in it. */
    default boolean mayOffer() {
      return true;
    }

    /** A peer's snapshot has replaced the store. Applying goes on from the store's position. */
    void restored();

    /** This replica leads, and has applied everything that came before its term. */
    void leading(int term);

    /**
     * The term or its known leader has changed. Ends {@link #leading}, if that was an earlier term
     * or this node no longer leads.
     */
    void leaderChanged(int term, int leader);
  }

  /** Applies what the log knows to be committed, then joins the group. */
  void start();

  /** As {@link #start}, for an owner that has already applied the log up to {@code applied}. */
  void resume(Position applied);

  /**
   * Call it before {@link #start}, if no earlier run of this node can have been in the group. The
   * replica then need not hear from its peers first. It starts at the term {@code floor}, or later.
   */
  void waiveGuard(int floor);

  /**
   * The group's work ends with the entry at {@code index}, which has committed. No later entry will
   * be applied or said to be committed, and at the term {@code floor} the replica falls silent.
   */
  void end(long index, int floor);

  /**
   * Call it before {@link #start}. Once the log has been replayed, {@code leastTerm} is given the
   * entries that are not known to have committed, and says what term the replica must start from.
   */
  void onRecovered(ToIntFunction<List<Log.Entry>> leastTerm);

  /** Whether the entry at {@code position} was certainly not committed when this replica began. */
  boolean predates(Position position);

  /** Whether {@code node} is a peer, or one of this leader's learners. */
  boolean hears(int node);

  /**
   * For the rest of this leadership, also sends the log to just these {@code nodes}, which are not
   * members and count for nothing.
   */
  void setLearners(List<Integer> nodes);

  /** Whether this replica leads, and {@code node} has just answered and is close behind. */
  boolean inStep(int node);

  /** Null unless this replica leads. */
  @Nullable LeaderContact contact();

  /** Whether a snapshot is replacing the store. */
  boolean installing();

  /** Takes a frame from a peer. Throws {@code MalformedException} if it can't be read. */
  void receive(int node, Input frame);

  /**
   * Appends an entry, if this replica leads in {@code term}. It is then either applied, in the
   * order proposed and once a quorum has synced it, or the term ends.
   */
  boolean propose(int term, byte[] payload);

  /**
   * Asks a quorum whether this replica still leads in {@code term}, as Raft's ReadIndex does, and
   * writes nothing. {@link Owner#confirmed} follows, or the term ends. Ask for one at a time.
   */
  boolean confirm(int term);

  /** Sends what has built up. Called at the end of each round of the loop. */
  void flush();

  int leader();

  /** Whether it leads, or has just heard from its leader. */
  boolean hearsLeader();

  /**
   * Where to send a sender that wanted the leader. While it seems that one is about to be elected,
   * that is this node, so that the sender does not go off to wait on the dead one.
   */
  int referral();

  /** Whether it lacks more of its leader's log than is usually on the way. */
  boolean behind();

  /** Whether it is behind, or has failed to keep up with the commits that it has heard of. */
  boolean trailing();

  /** How long its oldest write that is not yet durable has waited. */
  long syncDelayMillis();

  /** Whether a snapshot is arriving or being installed, and has not stalled. */
  boolean fetching();

  /**
   * Whether this replica has synced all that it may have acknowledged before it started, and needs
   * no snapshot.
   */
  boolean caughtUp();

  /** Whether its peers have left this replica out, and are yet to take it back. */
  boolean excluded();

  /** Whether its leader has just found more than a quorum fit to lead, so that any one may stop. */
  boolean allInSync();

  /** How its leader has just found it, beside the other followers. */
  Lag lag();

  /** Whether this replica leads, and {@code node} is in touch, caught up and close behind. */
  boolean canTransferTo(int node);

  /** Says whether this node would rather not lead. It then campaigns last, and tells its leader. */
  void setReluctant(boolean reluctant);

  /**
   * Whether a peer might not catch up with it as leader: its last snapshot failed, or a peer that
   * has started can't reach it.
   */
  boolean holdsUpCopies();

  /** Gives the members in the order in which they should campaign. */
  void setSuccession(List<Integer> members);

  /** Whether it is reluctant, or is cold beside a peer that was warm when it started. */
  boolean wouldRatherFollow();

  /** Whether this replica leads, and the follower {@code node} would rather not. */
  boolean reluctant(int node);

  /** Asks {@code node} to take over. Call it with nothing in flight, and propose nothing after. */
  void transferTo(int node);

  /** Ends this replica's leadership, if any. It never commits the entries that it leaves open. */
  void stepDown();

  /** The store durably holds everything up to {@code index}. */
  void checkpointed(long index);

  /** Goes on with anything that waited for memory, if there is some now. Call it at each tick. */
  void useRoom();

  /** Whether it is keeping a log that its store is too far behind to take. */
  boolean storeLost();

  /** The connection to {@code node} broke, so it has probably died. */
  void suspect(int node);

  /** An operator's word that {@code node} won't return: stop waiting to hear what it has. */
  void assumeLost(int node);

  /**
   * Null unless one of Raft's invariants has been broken here, and then says which. The replica has
   * stopped, and has left its log and its store as they were.
   */
  @Nullable String brokenInvariant();

  /** What this replica is doing or waiting for, in a few words for an operator. */
  String describe();

  /** Stops for good. The log and the store stay open. */
  void close();
}
