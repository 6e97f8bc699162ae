package dev.skald.core.channel;

import dev.skald.core.state.Resident;
import dev.skald.core.state.StoredRows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;

/**
 * Finds the unconfirmed parcels that will remove data: entries of indexes, and a split's copies.
 */
public final class SentRemovals {
  private static final long NO_REMOVAL = Long.MAX_VALUE;

  /** Takes the parcels that are found. */
  public interface Visitor {
    /**
     * Says whether it wants more.
     *
     * @param name the key of the row that the parcel has once it spills
     * @param deletedAt its earliest deletion, or 0 if one has no date
     */
    boolean visit(byte[] name, long deletedAt);
  }

  private SentRemovals() {}

  public static void find(StoredRows rows, Visitor found) {
    // The resident ones come first, since a checkpoint between the scans may spill them.
    for (Backlog backlog : rows.replay(Resident.Kind.CHANNELS, new Backlogs()).all()) {
      for (int i = 0; i < backlog.resident.count(); i++) {
        byte[] name = backlog.spec.rowOf(backlog.firstResident() + i).bytes();
        if (!offer(name, backlog.resident.get(i), found)) {
          return;
        }
      }
    }
    rows.scan(Table.OUTBOX.key(), (key, parcel) -> offer(key, new Input(parcel), found));
  }

  private static boolean offer(byte[] name, Input parcel, Visitor found) {
    long earliest = NO_REMOVAL;
    while (parcel.remaining() > 0) {
      earliest = Math.min(earliest, deletionIn(Envelope.read(parcel)));
    }
    return earliest == NO_REMOVAL || found.visit(name, earliest);
  }

  private static long deletionIn(Envelope message) {
    return switch (message) {
      case Envelope.PurgeCopy purge -> purge.purgedAt();
      case Envelope.IndexEntry entry when !entry.present() -> entry.deletedAt();
      default -> NO_REMOVAL;
    };
  }
}
