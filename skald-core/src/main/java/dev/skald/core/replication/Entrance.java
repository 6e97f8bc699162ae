package dev.skald.core.replication;

import dev.skald.core.port.Position;
import dev.skald.core.replication.Message.Probe;
import dev.skald.core.replication.Message.Report;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says when a replica that has started may join its group: once its log is recovered, and its
 * {@link RestartGuard} has heard from both peers. It exchanges the probes that this takes.
 */
final class Entrance {
  private final Seat seat;
  private final RestartGuard guard;
  private final Set<Integer> probedBack = new HashSet<>();
  private Recovery.@Nullable Result recovered;

  Entrance(Seat seat, RestartGuard guard) {
    this.seat = seat;
    this.guard = guard;
  }

  void recovered(Recovery.Result result) {
    recovered = result;
  }

  /** Gives what to start from, once, when the replica may join. */
  Recovery.@Nullable Result admit() {
    Recovery.Result start = recovered;
    // A lone member with an empty log has nobody to recover from, and must not start afresh.
    if (start == null || !guard.heardAll() || (seat.peers.isEmpty() && start.last().index() == 0)) {
      return null;
    }
    recovered = null;
    return start;
  }

  void tick() {
    if (!guard.caughtUp() && !seat.learner) {
      seat.broadcast(guard.probe());
    }
  }

  /** Answers a peer that has started. {@code member} is null until this replica has joined. */
  void answer(int peer, Probe probe, @Nullable Member member) {
    seat.send(peer, report(probe, member));
    if (guard.unheard().contains(peer) && probedBack.add(peer)) {
      seat.send(peer, guard.probe()); // It started later, and missed the first one.
    }
  }

  /** Why the replica has not joined, for an operator. */
  String obstacle() {
    if (recovered == null) {
      return "replaying its log";
    }
    return guard.heardAll()
        ? "its only copy is lost"
        : "waiting to hear from " + guard.unheard().stream().map(Seat::name).toList();
  }

  void close() {
    recovered = null;
  }

  private Report report(Probe probe, @Nullable Member member) {
    if (member != null) {
      return new Report(probe.nonce(), member.term(), member.tail().last());
    }
    if (recovered != null) {
      return new Report(
          probe.nonce(), Math.max(seat.log.term(), recovered.last().term()), recovered.last());
    }
    // Where the log will end is not known yet. The peer asks again, so an upper bound will do.
    Position stored = seat.store.position();
    int term = Math.max(seat.log.term(), stored.term());
    return new Report(
        probe.nonce(), term, new Position(term, Math.max(seat.log.lastIndex(), stored.index())));
  }
}
