package dev.skald.core.replication;

import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.Probe;
import dev.skald.core.replication.RaftMessage.Report;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Says when a replica that has started may join its group: once its log is recovered, and its
 * {@link RestartGuard} has heard enough from its peers. It exchanges the probes that this takes.
 */
final class Startup {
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
    if (!context.outlived()) {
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
        || context.outlived()
        || (context.peers.isEmpty() && start.last().index() == 0)) {
      return null;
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
    if (!(replaying && doubtful)) {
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
    return guard.informed()
        ? "its only copy is lost"
        : "waiting to hear from " + guard.unheard().stream().map(ReplicaContext::name).toList();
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
