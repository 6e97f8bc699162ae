package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Position;
import dev.skald.core.replication.Message.Append;
import dev.skald.core.replication.Message.TakeOver;
import dev.skald.core.replication.Message.Vote;
import dev.skald.core.replication.Message.VoteWanted;
import dev.skald.core.wire.Bytes;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.NopRaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A MicroRaft node as plain calls that return what it would have sent. It has no timers and sends
 * nothing. It takes every write as durable at once, so its callers must wait for the disk.
 *
 * <p>Only this class and {@link Tasks} use MicroRaft's internals. Rerun the simulation on any
 * upgrade.
 */
final class Consensus {
  /** From {@link #append}: the log lacks the previous entry, or the term is over. */
  static final long REFUSED = -1;

  /** MicroRaft counts whole seconds, so its clock runs this many times too fast. */
  private static final int CLOCK_SPEED = 10;

  /** How often MicroRaft compacts its own log, and the room it leaves for uncommitted entries. */
  private static final int ENTRIES_IN_HEAP = 4096;

  /** Takes what must be made durable. */
  interface Writer {
    void saveTerm(int term, int vote);

    /** Replaces any entries at or after {@code index}. */
    void append(long index, int term, byte[] payload);
  }

  private final Models models;
  private final Driver driver = new Driver();
  private final FastClock clock;
  private final RaftNodeImpl node;
  private final RaftState state;

  /** Starts from the log's term and vote. The only member of a group leads at once. */
  Consensus(Seat seat, Position applied, List<Log.Entry> rest, Writer writer) {
    models = new Models(seat.spec.id());
    clock = new FastClock(seat.loop);
    RaftConfig config =
        RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(1)
            .setLeaderHeartbeatTimeoutSecs(Timing.LOYALTY * CLOCK_SPEED / 1000)
            .setCommitCountToTakeSnapshot(ENTRIES_IN_HEAP)
            .setMaxPendingLogEntryCount(ENTRIES_IN_HEAP + rest.size())
            .build();
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(seat.spec.id())
                .setRestoredState(Models.restored(seat, applied, rest))
                .setConfig(config)
                .setExecutor(driver)
                .setTransport(driver)
                .setStore(new WriterStore(writer))
                .setStateMachine(new NoState())
                .setClock(clock)
                .setRandom(new Random(0))
                .build();
    state = node.state();
    var started = node.start();
    driver.run();
    started.join();
    if (!leads()) {
      follow(term()); // Calls off the pre-vote that a node begins with.
    }
  }

  int term() {
    return state.term();
  }

  int leader() {
    return Models.node(state.leader(), Replica.NOBODY);
  }

  boolean leads() {
    return state.role() == RaftRole.LEADER;
  }

  long committed() {
    return state.commitIndex();
  }

  /** Becomes a follower, of nobody yet, in this term or a later one. */
  void follow(int term) {
    node.toFollower(term);
  }

  /** Stops refusing votes for the sake of the leader last heard, until it is heard again. */
  void doubtLeader() {
    clock.skipped += Timing.LOYALTY;
  }

  /** Begins a pre-vote, and returns the request for the peers, if there are any. */
  @Nullable VoteWanted stand() {
    if (state.remoteVotingMembers().isEmpty()) {
      node.toSingletonLeader();
    } else {
      node.runPreVote();
    }
    return voteWanted(driver.run());
  }

  /** Returns the request for votes, if this begins an election. */
  @Nullable VoteWanted takeOver(int from, TakeOver request) {
    return voteWanted(handle(models.takeOver(from, request)));
  }

  /** Counts a granted vote. Returns the request for real votes, if this wins a pre-vote. */
  @Nullable VoteWanted count(int from, Vote vote) {
    VoteWanted request = voteWanted(handle(models.grant(from, vote)));
    if (leads() && state.log().lastLogOrSnapshotTerm() != term()) {
      throw swallowed("open its term");
    }
    return request;
  }

  boolean grants(int from, VoteWanted request) {
    RaftMessage reply = ask(models.voteWanted(from, request));
    return (reply instanceof VoteResponse vote && vote.isGranted())
        || (reply instanceof PreVoteResponse trial && trial.isGranted());
  }

  /** Returns how far the log is now known to match the leader's, or {@link #REFUSED}. */
  long append(int from, Append append) {
    return ask(models.append(from, append)) instanceof AppendEntriesSuccessResponse success
        ? success.getLastLogIndex()
        : REFUSED;
  }

  /** Appends an entry to the log of a leader that has few uncommitted ones. */
  void propose(byte[] payload) {
    var result = node.replicate(new Models.Operation(payload));
    driver.run();
    if (result.isCompletedExceptionally()) {
      throw new IllegalStateException("MicroRaft refused an entry", result.exceptionNow());
    }
  }

  /** Says that both this leader and {@code peer} have synced up to {@code index}. */
  void acknowledge(int peer, long index) {
    handle(models.acknowledgement(peer, term(), index));
  }

  /** Every request has a reply, unless MicroRaft has caught a failure and merely logged it. */
  private RaftMessage ask(RaftMessage request) {
    RaftMessage reply = handle(request);
    if (reply == null) {
      throw swallowed("answer a request");
    }
    return reply;
  }

  private IllegalStateException swallowed(String work) {
    return new IllegalStateException(
        "MicroRaft failed to " + work + " in shard " + node.getGroupId() + ", and has logged why");
  }

  private @Nullable RaftMessage handle(RaftMessage message) {
    node.handle(message);
    return driver.run();
  }

  private static @Nullable VoteWanted voteWanted(@Nullable RaftMessage sent) {
    if (sent instanceof PreVoteRequest m) {
      return new VoteWanted(
          m.getTerm(), new Position(m.getLastLogTerm(), m.getLastLogIndex()), true, true);
    }
    if (sent instanceof VoteRequest m) {
      return new VoteWanted(
          m.getTerm(), new Position(m.getLastLogTerm(), m.getLastLogIndex()), false, m.isSticky());
    }
    return null;
  }

  /** Runs the node's tasks on the caller's stack, and catches what it sends. */
  private static final class Driver implements RaftNodeExecutor, Transport {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private @Nullable RaftMessage sent;

    /** Returns the first message sent. Any others are copies for other peers, or appends. */
    @Nullable RaftMessage run() {
      while (!tasks.isEmpty()) {
        Tasks.run(tasks.remove());
      }
      RaftMessage first = sent;
      sent = null;
      return first;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void submit(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
      // ElectionTimer and Feed do the work of its timers.
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      if (sent == null) {
        sent = message;
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }

  /** Extending the store that does nothing tells MicroRaft not to schedule flushes. */
  private static final class WriterStore extends NopRaftStore {
    private final Writer writer;

    WriterStore(Writer writer) {
      this.writer = writer;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState term) {
      writer.saveTerm(term.getTerm(), Models.node(term.getVotedFor(), Log.NO_VOTE));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
      for (LogEntry entry : entries) {
        byte[] payload = ((Models.Operation) entry.getOperation()).take();
        writer.append(entry.getIndex(), entry.getTerm(), payload);
      }
    }
  }

  /** Entries are applied outside MicroRaft, which would swallow the owner's exceptions. */
  private static final class NoState implements StateMachine {
    @Override
    public Object runOperation(long index, Object operation) {
      return operation;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
      chunks.accept(index);
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {}

    @Override
    public Object getNewTermOperation() {
      return new Models.Operation(Bytes.EMPTY);
    }
  }

  /** Starts late enough that a new node is loyal to no leader. */
  private static final class FastClock extends Clock {
    private final Loop loop;
    private long skipped;

    FastClock(Loop loop) {
      this.loop = loop;
      skipped = Timing.LOYALTY - loop.millis();
    }

    @Override
    public long millis() {
      return (loop.millis() + skipped) * CLOCK_SPEED;
    }

    @Override
    public Instant instant() {
      return Instant.ofEpochMilli(millis());
    }

    @Override
    public ZoneId getZone() {
      return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
      return this;
    }
  }
}
