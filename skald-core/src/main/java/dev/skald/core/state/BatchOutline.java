package dev.skald.core.state;

import dev.skald.model.wire.Input;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What can be read of a batch cheaply, with no state to apply it to. */
public record BatchOutline(long number, long time) {
  public static BatchOutline of(byte[] batch) {
    BatchFormat.Header header = BatchFormat.Header.read(new Input(batch));
    return new BatchOutline(header.number(), header.time());
  }

  /** The value that it gives a row of {@link Table#BACKUP}, if any. Few batches change those. */
  public static @Nullable Input valueIn(byte[] batch, Key key) {
    List<ChangeIndex.Change> changes = new ArrayList<>();
    if (BatchFormat.isForFollowers(batch)) {
      new BatchFormat().read(batch).forEachIn(Table.BACKUP, changes::add);
    }
    changes.removeIf(change -> !change.key().equals(key));
    return changes.isEmpty() ? null : changes.getLast().value();
  }
}
