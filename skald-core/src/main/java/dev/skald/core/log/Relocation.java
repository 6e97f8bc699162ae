package dev.skald.core.log;

import dev.skald.core.port.Log;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies of some entries in the oldest segment, to be written at the head of the log in one frame.
 * While its shard has no leader, or its store is stuck, an entry can't be checkpointed, and would
 * keep its segment and every later one.
 */
record Relocation(SegmentCatalog.Stranded originals, List<Write> copies) {
  /** Reads some of the entries that hold back trimming, if any do. */
  static @Nullable Relocation prepare(SegmentCatalog catalog) throws IOException {
    SegmentCatalog.Stranded found = catalog.stranded();
    if (found == null) {
      return null;
    }
    List<Log.Entry> entries =
        EntryReader.read(catalog, found.shard(), found.from(), found.places());
    return entries.size() < found.places().size()
        ? null
        : new Relocation(
            found, entries.stream().map(entry -> Write.copy(found.id(), entry)).toList());
  }
}
