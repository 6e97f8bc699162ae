package dev.skald.core.log;

import dev.skald.core.port.Log;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's last entries, to be written again at the head of the log. While its shard has no
 * leader, or its store is stuck, they can't be checkpointed, and would keep their segment and every
 * later one.
 *
 * <p>They go in one frame, since an entry replaces all later ones, and a frame is all or nothing.
 *
 * @param syncedWrites how many writes the replica had made. After another, these may be out of
 *     date.
 */
record Relocation(ShardIndex shard, long syncedWrites, List<Write> writes) {
  /** Reads the entries that hold back trimming, if any do. */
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
            found.shard(),
            found.syncedWrites(),
            entries.stream().map(entry -> Write.entry(found.id(), entry, 0)).toList());
  }

  /** It is for the writer, between two frames. */
  boolean isCurrent() {
    return shard.syncedWrites == syncedWrites;
  }
}
