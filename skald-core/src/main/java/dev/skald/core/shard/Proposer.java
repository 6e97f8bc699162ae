package dev.skald.core.shard;

import dev.skald.core.call.AnswersOwed;
import dev.skald.core.call.SurvivingAttempts;
import dev.skald.core.leader.Leader;
import dev.skald.core.leader.UnreadableWork;
import dev.skald.core.legacy.Migration;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Store;
import dev.skald.core.reconfiguration.Mover;
import dev.skald.core.reconfiguration.Reconfiguration;
import dev.skald.core.reconfiguration.Splitter;
import dev.skald.core.replication.Replica;
import dev.skald.core.routing.OpenRequests;
import dev.skald.core.scheduler.Task;
import dev.skald.core.state.CheckpointPolicy;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.UnreadableRowException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Proposes a {@link Leader}'s batches to Raft, one at a time, for one term in which a replica
 * leads. It makes way between two of them for a split, a move or a hand-over.
 */
final class Proposer {
  /**
   * All that runs ahead of the commit, and is made afresh after a split or a hung turn.
   *
   * @param rangeEnd where the shard's hashes end
   */
  record Speculation(
      Leader leader,
      OpenRequests openRequests,
      Mover mover,
      Splitter splitter,
      Archiver archiver,
      int rangeEnd) {
    /** Whether the leader has filled its last batch. */
    boolean closing() {
      return mover.closing() || splitter.closing();
    }
  }

  /**
   * A sealed batch whose handlers read the time, and which waits for a peer to confirm that.
   *
   * @param entry null if it changes nothing
   */
  private record Unconfirmed(byte @Nullable [] entry, BooleanSupplier timeWasRight) {}

  /** A leader that no rest of one queue can help tries again after this long. */
  private static final long STOPPED_MILLIS = 5000;

  /** How long a planned change waits for outside calls: a little over their usual time-out. */
  static final long WIND_DOWN_MILLIS = 11_000;

  private final int node;
  private final int term;
  private final Loop loop;
  private final Replica replica;
  private final Store store;
  private final CommittedState state;
  private final CheckpointPolicy checkpoints;
  private final Supplier<Speculation> speculations;
  private final Supplier<byte[]> migration;
  private final UnreadableWork unreadableWork;
  private final BiConsumer<Integer, AnswersOwed> onHandOver;

  /** Null once the term is over, and while an entry of the last speculation is still to commit. */
  private @Nullable Speculation speculation;

  /** The last speculation's outside calls, from a hung turn until the next begins. */
  private @Nullable SurvivingAttempts survivors;

  /** Whether its leader's tasks are in the present round. */
  private boolean inRound;

  /** Whether it logs the shard's {@link Migration}, which comes before any speculation. */
  private boolean migrating;

  private @Nullable Unconfirmed unconfirmed;

  /** The entry of such a batch, from its confirmation until the end of the round. */
  private byte @Nullable [] confirmedEntry;

  /** Why it has no speculation until {@link #stoppedUntil}, or empty. */
  private String stoppage = "";

  private long stoppedUntil;
  private boolean proposing;
  private long proposedAt;
  private int successor = Replica.NOBODY;

  private boolean passedToNextGroup;

  Proposer(
      int node,
      int term,
      Loop loop,
      Replica replica,
      Store store,
      CommittedState state,
      CheckpointPolicy checkpoints,
      Supplier<Speculation> speculations,
      Supplier<byte[]> migration,
      UnreadableWork unreadableWork,
      BiConsumer<Integer, AnswersOwed> onHandOver) {
    this.onHandOver = onHandOver;
    this.unreadableWork = unreadableWork;
    this.node = node;
    this.term = term;
    this.loop = loop;
    this.replica = replica;
    this.store = store;
    this.state = state;
    this.checkpoints = checkpoints;
    this.speculations = speculations;
    this.migration = migration;
  }

  int term() {
    return term;
  }

  @Nullable Speculation speculation() {
    return speculation;
  }

  /** Starts from the committed state, which must hold every entry proposed so far. */
  void beginSpeculation() {
    stoppage = "";
    migrating = Migration.isDue(state);
    if (migrating) {
      return;
    }
    try {
      speculation = speculations.get();
    } catch (UnreadableRowException unreadable) {
      stop(unreadable);
      return;
    }
    if (survivors != null) {
      speculation.leader().inherit(survivors);
      survivors = null;
    }
  }

  /** Lets out what the last committed batch had held back. */
  void sendOutputs() {
    if (speculation != null) {
      speculation.leader().sendOutputs();
    }
  }

  /**
   * Begins a round, and gives the work that may run in it. Once the group has {@code ended}, it
   * only lets out what the last batch held back.
   */
  List<Task> beginRound(boolean ended) {
    sendOutputs();
    Speculation current = speculation;
    inRound =
        current != null
            && !ended
            && !current.closing()
            && successor == Replica.NOBODY
            && !checkpoints.backlogged();
    List<Task> tasks =
        inRound && current != null ? current.leader().beginRound(checkpoints.lagging()) : List.of();
    inRound = !tasks.isEmpty();
    return tasks;
  }

  /** Ends a round of that length, and returns whether there is more to do at once. */
  boolean endRound(boolean ended, long roundNanos) {
    if (migrating && !ended && !proposing && !checkpoints.backlogged()) {
      byte[] batch = migration.get();
      if (!store.damaged() && !store.unreadable()) {
        propose(batch);
      }
    }
    byte[] entry = confirmedEntry;
    if (entry != null) {
      confirmedEntry = null;
      propose(entry);
    }
    Speculation current = speculation;
    if (current != null && ended && !proposing && !passedToNextGroup) {
      passedToNextGroup = true;
      sendOutputs();
      onHandOver.accept(
          Replica.NOBODY, current.leader().passAnswersOn(term, current.mover().nextNodes()));
    }
    if (current == null || ended) {
      return false;
    }
    Leader leader = current.leader();
    boolean more = inRound && leader.endRound(roundNanos);
    inRound = false;
    // A handler may have caught the exception of a failed read, so its batch must not go out.
    if (proposing || store.damaged() || store.unreadable()) {
      return more;
    }
    if (leader.waitsAfterCut() || (checkpoints.held() && leader.cutNeedsStore())) {
      return more;
    }
    boolean due = leader.commitDue(more, !unchanging(current));
    if (due) {
      boolean full = leader.batchIsFull();
      // A lone member confirms as this round is flushed, and no frame or sync would start another.
      boolean confirms = commit(current);
      // The new batch has room for whatever the last one had to leave.
      return more || full || confirms || speculation == null || leader.hasWork();
    }
    if (current.splitter().closing()) {
      byte[] split = current.splitter().entry(state);
      sendOutputs();
      onHandOver.accept(Replica.NOBODY, leader.passAnswersToHalves(term));
      // The lower half gets a speculation of its own when the entry is applied.
      dropSpeculation(node);
      propose(split);
    } else if (successor != Replica.NOBODY) {
      onHandOver.accept(successor, leader.passAnswersOn(term, List.of(successor)));
      end(successor);
      replica.transferTo(successor);
    }
    return more;
  }

  /** Returns whether the batch waits for {@link Replica#confirm}, and not for an entry. */
  private boolean commit(Speculation current) {
    Leader leader = current.leader();
    BooleanSupplier timeCheck = leader.takeTimeCheck(current.mover().closing());
    byte[] entry = null;
    if (leader.hasChanges() || current.closing()) {
      entry = current.mover().closing() ? Reconfiguration.mark(leader.seal()) : leader.seal();
    } else {
      // Reads and refusals need no entry: only proof that no other leader has been elected.
      leader.sealUnchanged();
    }
    if (entry != null && timeCheck == null) {
      propose(entry);
    } else {
      // An entry can't be taken back once it is in the log, so the time is confirmed first.
      unconfirmed = timeCheck == null ? null : new Unconfirmed(entry, timeCheck);
      await(replica.confirm(term));
      return true;
    }
    return false;
  }

  /** A peer has answered {@link Replica#confirm}. Returns whether that has ended a batch. */
  boolean confirmed() {
    Unconfirmed batch = unconfirmed;
    unconfirmed = null;
    if (batch != null && !batch.timeWasRight.getAsBoolean()) {
      proposing = false;
      startOver();
      return false;
    }
    if (batch != null && batch.entry != null) {
      confirmedEntry = batch.entry;
      return false;
    }
    committed();
    return true;
  }

  private void propose(byte[] entry) {
    await(replica.propose(term, entry));
  }

  private void await(boolean begun) {
    proposing = true;
    proposedAt = loop.nanos();
    if (!begun) {
      end(Replica.NOBODY);
      replica.stepDown();
    }
  }

  /** Whether an entry of its own is still to be applied. */
  boolean proposing() {
    return proposing;
  }

  long nanosSinceProposal() {
    return loop.nanos() - proposedAt;
  }

  /** The entry that it proposed has been applied. */
  void committed() {
    proposing = false;
    if (speculation != null) {
      speculation.leader().committed();
    } else {
      beginSpeculation();
    }
  }

  /** Drops the open batch, in which some work may be half done, and starts over at a later tick. */
  void stop(UnreadableRowException cause) {
    unreadableWork.report(cause);
    migrating = false;
    stoppage = "its leader needs a row that can't be read";
    stoppedUntil = loop.millis() + (unreadableWork.takeBlamed() ? 0 : STOPPED_MILLIS);
    dropSpeculation(node);
  }

  /** Why the shard does no work at all, or empty. */
  String stoppage() {
    return stoppage;
  }

  private void resumeOrHandOver(IntSupplier successors) {
    successor = successors.getAsInt();
    if (successor != Replica.NOBODY) {
      end(successor);
      replica.transferTo(successor);
    } else if (loop.millis() >= stoppedUntil) {
      beginSpeculation();
    }
  }

  /** Drops the open batch and starts over, once any entry on its way has committed. */
  void startOver() {
    if (speculation != null) {
      survivors = speculation.leader().handOverCalls();
    }
    dropSpeculation(node);
    if (!proposing) {
      beginSpeculation();
    }
  }

  /**
   * Begins one change at a time, and none unless the replica is {@code free}. {@code successors}
   * gives the node to hand over to, or nobody.
   */
  void tick(boolean free, IntSupplier successors) {
    Speculation current = speculation;
    if (current == null) {
      if (!stoppage.isEmpty() && !proposing) {
        resumeOrHandOver(successors);
      }
      return;
    }
    current.leader().tick();
    current.archiver().tick();
    Leader leader = current.leader();
    if (free && unchanging(current) && !checkpoints.backlogged()) {
      current.splitter().tick(() -> leader.windDownCallsForSplit(WIND_DOWN_MILLIS));
    }
    current
        .mover()
        .tick(free && unchanging(current), () -> leader.windDownCalls(WIND_DOWN_MILLIS, true));
    if (unchanging(current)) {
      successor = successors.getAsInt();
    }
  }

  private boolean unchanging(Speculation current) {
    return successor == Replica.NOBODY && !current.closing();
  }

  /** Drops all that has not committed, and sends callers to {@code nextLeader}. */
  void end(int nextLeader) {
    dropSpeculation(nextLeader);
    if (survivors != null) {
      survivors.orphan();
      survivors = null;
    }
    unconfirmed = null;
    confirmedEntry = null;
    proposing = migrating = false;
    stoppage = "";
  }

  private void dropSpeculation(int nextLeader) {
    if (speculation != null) {
      speculation.leader().close(nextLeader);
      speculation.archiver().close();
      speculation = null;
    }
  }
}
