package dev.skald.core.state;

import dev.skald.core.port.Store;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/** A store's last checkpoint, as a thread other than its loop reads it. */
public interface StoredRows {
  /** Visits the rows whose keys begin so, all as of one checkpoint. */
  void scan(Output prefix, Store.RowVisitor visitor);

  /** Fills {@code empty} from the rows that {@link RecordStreams} has saved. */
  default <T extends Resident> T replay(Resident.Kind kind, T empty) {
    Output stream = new Output(256);
    scan(
        Table.META.key().u8(kind.ordinal()),
        (key, part) -> {
          stream.raw(part);
          return true;
        });
    if (stream.size() > 0) {
      Input records = new Input(stream.array(), 0, stream.size());
      records.varint(); // The image's length.
      empty.replayAll(records);
    }
    return empty;
  }
}
