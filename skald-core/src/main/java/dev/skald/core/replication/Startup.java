package dev.skald.core.replication;

import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.Detour;
import dev.skald.core.replication.RaftMessage.Probe;
import dev.skald.core.replication.RaftMessage.Report;
import dev.skald.core.replication.RaftMessage.Tail;
import dev.skald.core.replication.RaftMessage.TailAnswer;
import dev.skald.model.wire.Format;
import java.util.HashSet;
import java.util.List;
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
 * <p>A replica that finds a {@link LostFiles} is rebuilding until it has caught up, and its log
 * says so from before anything is cleared. It goes by too few others that are rebuilding to have
 * made a quorum, and keeps what it has until it has heard enough from those, and handed them its
 * tail. So the last copy of an entry is never given up. Meanwhile it reports its {@link
 * UnusableEntries}, so that its peers don't go on without those either.
 */
final class Startup {
  private static final Logger LOG = LoggerFactory.getLogger(Startup.class);

  private final ReplicaContext context;
  private final RestartGuard guard;
  private final TailReceiver tailReceiver;
  private final Set<Integer> probedBack = new HashSet<>();
  private final Map<Integer, Probe> answeredEarly = new TreeMap<>();
  private final Map<Integer, Integer> probedVia = new TreeMap<>();

  /** The peers that have answered directly. */
  private final Set<Integer> linked = new HashSet<>();

  /** From then on, any other is asked through the rest too. */
  private final long detoursAt;

  private long strandsUntil = Long.MIN_VALUE;

  /** Set exactly in the phase {@link Phase#PROBING}. */
  private @Nullable RaftLog recovered;

  /** What it has lost and not yet made good. */
  private LostFiles loss = LostFiles.NONE;

  /** Whether it began with an empty disk where it should have had a replica. */
  private boolean beganEmpty;

  /** Where the entries end that it has, but can't use, until it gives them up. */
  private Position unusableEnd = Position.NONE;

  /** Set until then, if some of them are not known to have committed. */
  private @Nullable TailSender tailSender;

  /** The write to the log that ended the rebuilding, if any. */
  private long rebuiltMark;

  Startup(ReplicaContext context, RestartGuard guard) {
    this.context = context;
    this.guard = guard;
    detoursAt = context.now() + Timing.EXCLUSION;
    tailReceiver = new TailReceiver(context, guard);
  }

  /** The log has been replayed, so peers that were given an upper bound can have the truth. */
  void recovered(RaftLog log, LostFiles found, UnusableEntries unusable) {
    context.become(Phase.PROBING);
    recovered = log;
    loss = found;
    if (loss != LostFiles.NONE) {
      LOG.warn("Shard {}: {}, so it waits for sound peers", context.spec.id(), loss.words);
      unusableEnd = unusable.last();
      guard.inquiry.rebuilding(unusable);
      guard.inquiry.hasLostData();
      if (!unusable.tail().isEmpty()) {
        tailSender = new TailSender(context, guard, unusable.tail());
      }
    } else if (context.log.term() == 0 && log.last().index() == 0 && !context.mayStartEmpty()) {
      beganEmpty = true;
      guard.inquiry.hasLostData();
    }
    guard.inquiry.recovered(log.last(), log.inSync.provenOut());
    if (!context.outlived()) {
      answeredEarly.forEach((peer, probe) -> report(peer, probe, log));
    }
    answeredEarly.clear();
  }

  /** Gives what to start from, once, when the replica may join. */
  @Nullable RaftLog admit() {
    RaftLog start = recovered;
    if (start != null) {
      start.gate.advance(); // It may hold the answer to a tail.
    }
    // A lone member with an empty log has nobody to recover from, and must not start afresh.
    if (start == null
        || !guard.informed()
        || (tailSender != null && tailSender.pending())
        || context.outlived()
        || (context.peers.isEmpty() && start.last().index() == 0)) {
      return null;
    }
    if (loss != LostFiles.NONE) {
      context.log.setRebuilding(true);
      if (start.last().equals(context.store.position())) {
        context.log.clear(start.last().index()); // None of it goes on from the store.
      }
    }
    recovered = null;
    unusableEnd = Position.NONE;
    tailSender = null;
    return start;
  }

  /** Ends the rebuilding, if the replica has now caught up. */
  void advance() {
    if (loss != LostFiles.NONE && guard.caughtUp()) {
      loss = LostFiles.NONE;
      context.log.setRebuilding(false);
      rebuiltMark = context.log.written();
    }
  }

  /** Whether it has caught up, and is sound. */
  boolean over() {
    return guard.caughtUp() && sound();
  }

  /** Whether it is not rebuilding, and would not be after a crash. */
  private boolean sound() {
    return loss == LostFiles.NONE && context.log.synced() >= rebuiltMark;
  }

  void tick() {
    if (!guard.caughtUp() && !context.learner) {
      context.broadcast(guard.inquiry.probe());
      if (context.now() >= detoursAt && context.writes(Format.V7)) {
        context.peers.stream()
            .filter(peer -> !linked.contains(peer))
            .forEach(this::probeThroughOthers);
      }
    }
  }

  /** Only the link to the peer may have failed, and then the others never leave it out. */
  private void probeThroughOthers(int peer) {
    Detour detour = new Detour(context.node, peer, guard.inquiry.probe());
    context.peers.stream().filter(via -> via != peer).forEach(via -> context.send(via, detour));
  }

  /** Goes back by the way that the peer's last probe came. */
  private void reply(int peer, Report report) {
    int via = probedVia.getOrDefault(peer, peer);
    context.send(via, via == peer ? report : new Detour(context.node, peer, report));
  }

  /** Answers a peer that has started. {@code raft} is null until this replica has joined. */
  void answer(int peer, int via, Probe probe, @Nullable Raft raft) {
    probedVia.put(peer, via);
    if (via != peer) {
      strandsUntil = context.now() + Timing.EXCLUSION;
    }
    RaftLog log = raft != null ? raft.log : recovered;
    if (log != null) {
      report(peer, probe, log);
    } else {
      answeredEarly.put(peer, probe);
      // Had the node lost its map, such a term could belong to a later group. The log will tell.
      if (!guard.asksInRounds()
          && context.log.term() - context.store.position().term() < Replica.TERMS_BETWEEN_GROUPS) {
        reply(peer, upperBound(probe));
      }
    }
    if (guard.inquiry.unheard().contains(peer) && probedBack.add(peer)) {
      context.send(peer, guard.inquiry.probe()); // It started later, and missed the first one.
    }
  }

  /** Whether a peer that has yet to catch up has no link to this replica. */
  boolean strandsAPeer() {
    return context.now() < strandsUntil;
  }

  void take(int peer, int via, Report report, @Nullable Raft raft) {
    if (via == peer) {
      linked.add(peer);
    }
    Probe asked = guard.inquiry.probe();
    if (raft != null) {
      guard.inquiry.recovered(raft.log.last(), raft.log.inSync.provenOut());
    }
    guard.take(peer, report);
    if (!guard.informed() && !asked.equals(guard.inquiry.probe())) {
      tick(); // The report has voided a round.
    }
    if (tailSender != null && report.sound()) {
      tailSender.offer(peer);
    }
  }

  void take(int peer, TailAnswer answer) {
    if (tailSender != null) {
      tailSender.answered(peer, answer);
    }
  }

  /** See {@link TailReceiver#take}. */
  void take(int peer, Tail tail, @Nullable Raft raft, int leastTerm) {
    RaftLog log = raft != null ? raft.log : recovered;
    if (log != null && loss == LostFiles.NONE) {
      tailReceiver.take(peer, tail, log, raft, leastTerm);
    }
  }

  /** Why a replica that is probing has not joined, for an operator. */
  String obstacle() {
    if (guard.informed()) {
      return tailSender == null
          ? "its only copy is lost"
          : "waiting for a peer to take its last entries, since " + loss.words;
    }
    var unheard = guard.inquiry.unheard().stream().map(ReplicaContext::name).toList();
    if (loss != LostFiles.NONE) {
      return "waiting for a sound replica on " + unheard + ", since " + loss.words;
    }
    return guard.inquiry.passedOverAPeer()
        ? "waiting for a sound replica on " + unheard + ", since it is empty"
        : "waiting to hear from " + unheard;
  }

  void close() {
    recovered = null;
    tailSender = null;
  }

  private void report(int peer, Probe probe, RaftLog log) {
    int term = Math.max(context.log.term(), log.last().term());
    Position last = unusableEnd.greatest(log.last());
    List<Integer> proof = log.inSync.provenOut();
    boolean warm = !context.cold();
    // The sender of a tail would clear its log on the strength of a report that it goes by.
    boolean kept = tailReceiver.synced();
    if (!guard.asksInRounds()) {
      reply(peer, new Report(probe.nonce(), term, last, proof, sound() && kept, warm, null));
    } else if (kept) {
      var run = new Report.Run(guard.run, guard.caughtUp(), !last.equals(log.last()));
      boolean sound = sound() && (guard.caughtUp() || !beganEmpty);
      reply(peer, new Report(probe.nonce(), term, last, proof, sound, warm, run));
    }
  }

  /**
   * The replay has yet to show where the log ends, and whether it is sound. The peer asks again.
   */
  private Report upperBound(Probe probe) {
    Position stored = context.store.position();
    int term = Math.max(context.log.term(), stored.term());
    Position last = new Position(term, Math.max(context.log.lastIndex(), stored.index()));
    return new Report(probe.nonce(), term, last, List.of(), false, !context.cold(), null);
  }
}
