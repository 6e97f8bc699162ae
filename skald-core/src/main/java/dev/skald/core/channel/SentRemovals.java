package dev.skald.core.channel;

import dev.skald.core.state.Resident;
import dev.skald.core.state.StoredRows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import java.util.function.Predicate;

/**
 * Finds the unconfirmed parcels that will remove data: entries of indexes, and a split's copies.
 */
public final class SentRemovals {
  private SentRemovals() {}

  /** Names each by the row that it has once it spills, for as long as {@code found} wants more. */
  public static void find(StoredRows rows, Predicate<byte[]> found) {
    // The resident ones come first, since a checkpoint between the scans may spill them.
    for (Backlog backlog : rows.replay(Resident.Kind.CHANNELS, new Backlogs()).all()) {
      for (int i = 0; i < backlog.resident.count(); i++) {
        if (removes(backlog.resident.get(i))
            && !found.test(backlog.spec.rowOf(backlog.firstResident() + i).bytes())) {
          return;
        }
      }
    }
    rows.scan(Table.OUTBOX.key(), (key, parcel) -> !removes(new Input(parcel)) || found.test(key));
  }

  private static boolean removes(Input parcel) {
    while (parcel.remaining() > 0) {
      Envelope message = Envelope.read(parcel);
      if (message instanceof Envelope.PurgeCopy
          || (message instanceof Envelope.IndexEntry entry && !entry.present())) {
        return true;
      }
    }
    return false;
  }
}
