package dev.skald.core.replication;

import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.Probe;
import dev.skald.core.replication.RaftMessage.Report;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says when a replica that has started may join its group: once its log is recovered, and its
 * {@link RestartGuard} has heard enough from its peers. It exchanges the probes that this takes.
 *
 * <p>A replica that has lost its store or its log answers no probe, and keeps what it has, until it
 * has heard enough itself. So two such replicas wait for each other, and the files may yet return.
 * It also waits if the peers lack what its log knows to have committed, as after clearing their
 * own.
 */
final class Startup {
  private static final Logger LOG = LoggerFactory.getLogger(Startup.class);

  private final ReplicaContext context;
  private final RestartGuard guard;
  private final Set<Integer> probedBack = new HashSet<>();
  private final Map<Integer, Probe> answeredEarly = new TreeMap<>();
  private @Nullable RaftLog recovered;

  Startup(ReplicaContext context, RestartGuard guard) {
    this.context = context;
    this.guard = guard;
  }

  /** The log has been replayed, so peers that were given an upper bound can have the truth. */
  void recovered(RaftLog log) {
    recovered = log;
    guard.recovered(log.last(), log.inSync.provenOut());
    if (unfitToReport()) {
      LOG.warn("Shard {}: {}, so it waits for sound peers", context.spec.id(), loss());
    } else if (!context.outlived()) {
      answeredEarly.forEach((peer, probe) -> context.send(peer, report(probe, null)));
    }
    answeredEarly.clear();
  }

  /** Gives what to start from, once, when the replica may join. */
  @Nullable RaftLog admit() {
    RaftLog start = recovered;
    // A lone member with an empty log has nobody to recover from, and must not start afresh.
    if (start == null
        || !guard.informed()
        || holdsLastCopy()
        || context.outlived()
        || (context.peers.isEmpty() && start.last().index() == 0)) {
      return null;
    }
    if (context.storeLost()) {
      context.log.clear();
    }
    recovered = null;
    return start;
  }

  void tick() {
    if (!guard.caughtUp() && !context.learner) {
      context.broadcast(guard.probe());
    }
  }

  /** Answers a peer that has started. {@code raft} is null until this replica has joined. */
  void answer(int peer, Probe probe, @Nullable Raft raft) {
    boolean replaying = raft == null && recovered == null;
    // Had the node lost its map, such a term could belong to a later group. The log will tell.
    boolean doubtful =
        context.log.term() - context.store.position().term() >= Replica.TERMS_BETWEEN_GROUPS;
    if (!(replaying && doubtful) && !unfitToReport()) {
      context.send(peer, report(probe, raft));
    }
    if (replaying) {
      answeredEarly.put(peer, probe);
    }
    if (guard.unheard().contains(peer) && probedBack.add(peer)) {
      context.send(peer, guard.probe()); // It started later, and missed the first one.
    }
  }

  /** Why the replica has not joined, for an operator. */
  String obstacle() {
    if (recovered == null) {
      return "replaying its log";
    }
    if (holdsLastCopy()) {
      return "keeping entries that its peers lack, since " + loss();
    }
    if (guard.informed()) {
      return "its only copy is lost";
    }
    String waiting =
        "waiting to hear from " + guard.unheard().stream().map(ReplicaContext::name).toList();
    return unfitToReport() ? waiting + ", since " + loss() : waiting;
  }

  private boolean unfitToReport() {
    return holdsLastCopy() || (!guard.informed() && (context.storeLost() || context.logLost()));
  }

  private boolean holdsLastCopy() {
    return context.storeLost() && guard.peersLack(context.log.committedIndex(), context.log.term());
  }

  private String loss() {
    return context.storeLost()
        ? "its store is missing or older than its log"
        : "its log is missing";
  }

  void close() {
    recovered = null;
  }

  private Report report(Probe probe, @Nullable Raft raft) {
    RaftLog log = raft != null ? raft.log : recovered;
    if (log != null) {
      int term = Math.max(context.log.term(), log.last().term());
      return new Report(probe.nonce(), term, log.last(), log.inSync.provenOut());
    }
    // Where the log will end is not known yet. The peer asks again, so an upper bound will do.
    Position stored = context.store.position();
    int term = Math.max(context.log.term(), stored.term());
    return new Report(
        probe.nonce(),
        term,
        new Position(term, Math.max(context.log.lastIndex(), stored.index())),
        Replica.NOBODY);
  }
}
