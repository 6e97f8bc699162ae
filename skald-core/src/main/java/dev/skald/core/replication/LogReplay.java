package dev.skald.core.replication;

import dev.skald.core.port.BeyondRepairException;
import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the log at a start: applies what is known to be committed, and collects the rest. Since the
 * log is written ahead of the store, any gap between the two shows a {@link LostFiles}.
 */
final class LogReplay {
  private static final int READ_BYTES = 2 << 20;
  private static final long POLL_MILLIS = 5;

  /** How far the owner has got, and the entries after that. */
  record Result(Position applied, List<Log.Entry> rest, LostFiles loss, UnusableEntries unusable) {
    Result(Position applied, List<Log.Entry> rest, LostFiles loss) {
      this(applied, rest, loss, UnusableEntries.NONE);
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
    } else if (context.storeLost()) {
      lost(LostFiles.STORE);
    } else if (log.lastIndex() < stored.index()) {
      missesStore();
    } else if (log.lastIndex() == stored.index() && log.firstIndex() <= stored.index()) {
      context.read(stored.index(), 0, this::checkLastEntry);
    } else {
      readOn();
    }
  }

  private void checkLastEntry(List<Log.Entry> entries) {
    if (entries.isEmpty()) {
      goOnFromStore(); // It can't be read, and is not needed.
    } else if (entries.getFirst().term() != stored.term()) {
      missesStore();
    } else {
      finish();
    }
  }

  private void readOn() {
    if (last.index() >= log.lastIndex()) {
      finish();
    } else if (owner.backlogged()) {
      context.after(POLL_MILLIS, this::readOn);
    } else {
      context.read(last.index() + 1, READ_BYTES, this::take);
    }
  }

  private void take(List<Log.Entry> entries) {
    if (entries.isEmpty()) {
      lost(LostFiles.LOG);
      return;
    }
    for (Log.Entry entry : entries) {
      if (entry.index() != last.index() + 1 || entry.previousTerm() != last.term()) {
        missesStore();
        return;
      }
      if (entry.index() <= log.committedIndex() && !owner.hasRoomToApply()) {
        break; // The rest is read again, rather than held while it waits.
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

  /**
   * The log does not lead through the store's position. That is in order if the store came from a
   * snapshot that the log expected, or from a split or a backup while the log was empty.
   */
  private void missesStore() {
    if (last.equals(stored) && (stored.index() <= log.expectedSnapshot() || log.lastIndex() == 0)) {
      goOnFromStore();
    } else {
      lost(LostFiles.LOG);
    }
  }

  private void goOnFromStore() {
    log.clear(stored.index());
    finish();
  }

  private void finish() {
    done.accept(new Result(applied, rest, log.rebuilding() ? LostFiles.LOG : LostFiles.NONE));
  }

  private void lost(LostFiles loss) {
    if (context.peers.isEmpty()) {
      String found =
          "has a store at entry %d and a log of entries %d to %d, which can't be followed past %d"
              .formatted(stored.index(), log.firstIndex(), log.lastIndex(), last.index());
      throw new BeyondRepairException(context.spec.id(), found, null);
    }
    if (log.lastIndex() <= last.index()) {
      done.accept(new Result(applied, rest, loss));
    } else {
      readUnusable(
          loss == LostFiles.STORE && !log.rebuilding(),
          unusable -> done.accept(new Result(applied, rest, loss, unusable)));
    }
  }

  /** A {@code complete} log has dropped only entries that a store had, which were committed. */
  private void readUnusable(boolean complete, Consumer<UnusableEntries> then) {
    long committed = Math.max(log.committedIndex(), complete ? log.firstIndex() - 1 : 0);
    locate(
        log.lastIndex(),
        log.term(),
        end ->
            locate(
                committed,
                0,
                commit ->
                    readTail(
                        committed + 1,
                        tail -> then.accept(new UnusableEntries(end, commit, complete, tail)))));
  }

  /**
   * Reads as much as one append holds. That includes the owner's only uncommitted batch. It stops
   * at any change of who is left out, since this replica may rely on a peer's proof of that.
   */
  private void readTail(long from, Consumer<List<Log.Entry>> then) {
    if (from < log.firstIndex() || from > log.lastIndex()) {
      then.accept(List.of());
      return;
    }
    context.read(
        from,
        AppendEncoder.MAX_BYTES,
        entries ->
            then.accept(
                entries.stream()
                    .takeWhile(entry -> !Exclusion.isIn(entry.payload()))
                    .limit(MessageCodec.MAX_ENTRIES)
                    .toList()));
  }

  private void locate(long index, int termIfGone, Consumer<Position> then) {
    if (index < log.firstIndex()) {
      then.accept(new Position(termIfGone, index));
    } else {
      context.read(
          index,
          0,
          entries ->
              then.accept(
                  new Position(entries.isEmpty() ? termIfGone : entries.getFirst().term(), index)));
    }
  }
}
