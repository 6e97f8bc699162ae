package dev.skald.core.replication;

import dev.skald.core.port.BeyondRepairException;
import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the log at a start: applies what is known to be committed, and collects the rest. */
final class LogReplay {
  private static final Logger LOG = LoggerFactory.getLogger(LogReplay.class);
  private static final int READ_BYTES = 2 << 20;
  private static final long POLL_MILLIS = 5;

  /** How far the owner has got, and the entries after that. */
  record Result(Position applied, List<Log.Entry> rest) {
    Position last() {
      return rest.isEmpty() ? applied : new Position(rest.getLast().term(), rest.getLast().index());
    }
  }

  private final ReplicaContext context;
  private final Log log;
  private final Replica.Owner owner;
  private final Consumer<Result> done;
  private final Position stored;
  private final List<Log.Entry> rest = new ArrayList<>();
  private Position applied;
  private Position last;

  /** {@code stored} is how far the owner has got without the log. */
  LogReplay(ReplicaContext context, Replica.Owner owner, Position stored, Consumer<Result> done) {
    this.context = context;
    this.log = context.log;
    this.owner = owner;
    this.done = done;
    this.stored = stored;
    applied = stored;
    last = stored;
  }

  void start() {
    if (log.synced() < log.written()) {
      // An earlier replica in this process left writes that can't be read yet.
      context.after(POLL_MILLIS, this::start);
    } else if (context.peers.isEmpty() && lostEntries()) {
      throw beyondRepair(
          "a store at entry %d, but a log of entries %d to %d"
              .formatted(stored.index(), log.firstIndex(), log.lastIndex()));
    } else if (log.firstIndex() > log.lastIndex() || context.storeLost()) {
      finish();
    } else if (log.lastIndex() < stored.index()) {
      dropLog();
    } else if (log.lastIndex() == stored.index()) {
      read(stored.index(), this::checkLastEntry);
    } else {
      readOn();
    }
  }

  /**
   * Whether a lone member's store or log has gone back in time. Its checkpoints never outrun its
   * log, which is trimmed only behind them. A log that has been cleared says nothing.
   */
  private boolean lostEntries() {
    return context.storeLost() || (log.lastIndex() > 0 && log.lastIndex() < stored.index());
  }

  private BeyondRepairException beyondRepair(String found) {
    return new BeyondRepairException(context.spec.id(), "has " + found, null);
  }

  /** A checkpoint can outrun the log, which may then end in entries that were being replaced. */
  private void checkLastEntry(List<Log.Entry> entries) {
    if (!entries.isEmpty() && entries.getFirst().term() == stored.term()) {
      finish();
    } else {
      dropLog();
    }
  }

  private void readOn() {
    if (last.index() >= log.lastIndex()) {
      finish();
    } else if (owner.backlogged()) {
      context.after(POLL_MILLIS, this::readOn);
    } else {
      read(last.index() + 1, this::take);
    }
  }

  private void take(List<Log.Entry> entries) {
    if (entries.isEmpty()) {
      endEarly();
      return;
    }
    for (Log.Entry entry : entries) {
      if (entry.index() != last.index() + 1 || entry.previousTerm() != last.term()) {
        endEarly();
        return;
      }
      last = new Position(entry.term(), entry.index());
      if (entry.index() > log.committedIndex()) {
        rest.add(entry);
        continue;
      }
      applied = last;
      context.apply(entry);
      if (context.closed()) {
        return;
      }
    }
    readOn();
  }

  private void endEarly() {
    if (context.peers.isEmpty()) {
      throw beyondRepair("a log that can't be read past " + last);
    }
    LOG.warn(
        "Shard {}: the log can't be followed past {}, so it ends there", context.spec.id(), last);
    if (last.equals(stored)) {
      dropLog();
    } else {
      finish();
    }
  }

  private void dropLog() {
    log.clear();
    finish();
  }

  private void finish() {
    done.accept(new Result(applied, rest));
  }

  private void read(long from, Consumer<List<Log.Entry>> then) {
    log.read(
        from,
        READ_BYTES,
        entries -> {
          if (!context.closed()) {
            then.accept(entries);
          }
        });
  }
}
