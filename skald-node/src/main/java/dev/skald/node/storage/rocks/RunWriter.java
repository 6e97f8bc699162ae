package dev.skald.node.storage.rocks;

import static dev.skald.node.storage.rocks.IndexRun.ENTRY_BYTES;
import static dev.skald.node.storage.rocks.IndexRun.PAGES_A_CHUNK;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import org.rocksdb.RocksDBException;

/** Writes an {@link IndexRun}'s rows. Hashes give entries their pages, so nothing is compared. */
final class RunWriter {
  private final IndexRun run;
  private byte[] byPage = Bytes.EMPTY;
  private int written;

  RunWriter(IndexRun run) {
    this.run = run;
  }

  /**
   * Writes whole chunks of pages, from {@code first} up to {@code end}, with those of the entries
   * that belong in them. Gives how many those were.
   */
  int write(Output entries, int first, int end, TableWriter file) throws RocksDBException {
    int[] starts = divide(entries, first, end);
    for (int chunk = first; chunk < end; chunk += PAGES_A_CHUNK) {
      int chunkEnd = Math.min(end, chunk + PAGES_A_CHUNK);
      for (int page = chunk; page < chunkEnd; page++) {
        byte[] filter = IndexRun.filterOf(byPage, starts[page - first], starts[page - first + 1]);
        file.put(run.filterKey(page), filter, 0, filter.length);
      }
      for (int page = chunk; page < chunkEnd; page++) {
        int from = starts[page - first];
        file.put(run.pageKey(page), byPage, from, starts[page - first + 1] - from);
      }
    }
    written = starts[end - first];
    return written / ENTRY_BYTES;
  }

  /**
   * Adds the hashes that were last written. In this order they go through a filter in one sweep.
   */
  void addHashesTo(Output hashes) {
    hashes.reserve(written / ENTRY_BYTES * Long.BYTES);
    for (int at = 0; at < written; at += ENTRY_BYTES) {
      hashes.i64(Bytes.getLong(byPage, at));
    }
  }

  /** Copies each page's entries together, in their order, and gives where each page starts. */
  private int[] divide(Output entries, int first, int end) {
    byte[] bytes = entries.array();
    int pages = run.pages();
    int[] starts = new int[end - first + 1];
    for (int at = 0; at < entries.size(); at += ENTRY_BYTES) {
      int page = IndexRun.pageOf(Bytes.getLong(bytes, at), pages);
      if (page >= first && page < end) {
        starts[page - first + 1] += ENTRY_BYTES;
      }
    }
    for (int i = 1; i < starts.length; i++) {
      starts[i] += starts[i - 1];
    }
    if (byPage.length < entries.size()) {
      byPage = new byte[entries.size() + entries.size() / 8];
    }
    int[] next = starts.clone();
    for (int at = 0; at < entries.size(); at += ENTRY_BYTES) {
      long hash = Bytes.getLong(bytes, at);
      int page = IndexRun.pageOf(hash, pages);
      if (page >= first && page < end) {
        int to = next[page - first];
        next[page - first] = to + ENTRY_BYTES;
        Bytes.setLong(byPage, to, hash);
        Bytes.setInt(byPage, to + Long.BYTES, Bytes.getInt(bytes, at + Long.BYTES));
      }
    }
    return starts;
  }
}
