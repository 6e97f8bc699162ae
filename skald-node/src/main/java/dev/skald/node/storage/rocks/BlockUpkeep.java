package dev.skald.node.storage.rocks;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.rocksdb.CompactionOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Keeps down the number of runs and files of one store's {@link KeyBlocks}. It works on the store's
 * thread, in short steps between checkpoints. A merge that is given up leaves nothing behind.
 */
public final class BlockUpkeep implements AutoCloseable {
  private final RocksSettings settings;
  private final TableWriter.Buffers buffers;
  private final Supplier<Path> scratch;
  private final Runnable awaitReads;
  private final Map<KeyBlocks, RunMerge> merges = new HashMap<>();

  /** {@code awaitReads} returns once every read that has begun is over. */
  public BlockUpkeep(
      RocksSettings settings,
      TableWriter.Buffers buffers,
      Supplier<Path> scratch,
      Runnable awaitReads) {
    this.settings = settings;
    this.buffers = buffers;
    this.scratch = scratch;
    this.awaitReads = awaitReads;
  }

  /** Takes a step in each window that needs one, and says whether there may be more to do. */
  public boolean step(Database database, long time) throws IOException, RocksDBException {
    List<KeyBlocks> present = database.windows().stream().map(ExpiryWindow::blocks).toList();
    for (KeyBlocks blocks : List.copyOf(merges.keySet())) {
      if (!present.contains(blocks)) {
        requireNonNull(merges.remove(blocks)).close();
      }
    }
    boolean worked = false;
    try {
      for (ExpiryWindow window : database.windows()) {
        Family family = window.blocks().family();
        if (family != null) {
          worked |= merge(database, window.blocks(), family, settings.fullAt(window) <= time);
          deleteReplaced(database, window.blocks(), family);
        }
      }
    } catch (IOException | RocksDBException e) {
      close();
      throw e;
    }
    return worked;
  }

  private boolean merge(Database database, KeyBlocks blocks, Family family, boolean full)
      throws IOException, RocksDBException {
    RunMerge merge = merges.get(blocks);
    if (merge == null) {
      List<IndexRun> inputs = RunMerge.choose(blocks.runs(), full);
      if (inputs.isEmpty() || !hasRoomFor(inputs, database)) {
        return false;
      }
      merge = new RunMerge(family, inputs, scratch.get(), settings, buffers);
      merges.put(blocks, merge);
    }
    if (merge.step()) {
      Ingestion.run(database, Map.of(family, merge.files()), settings);
      merges.remove(blocks);
      merge.close();
      joinSmallFiles(family);
    }
    return true;
  }

  /** Reads can do without a merge, so it leaves at least as much room as it takes. */
  private static boolean hasRoomFor(List<IndexRun> inputs, Database database) {
    long keys = inputs.stream().mapToLong(IndexRun::keys).sum();
    return new File(database.rocks.getName()).getUsableSpace() > 2 * keys * IndexRun.BYTES_A_KEY;
  }

  private void deleteReplaced(Database database, KeyBlocks blocks, Family family)
      throws RocksDBException {
    List<byte[]> ranges = new ArrayList<>();
    blocks.replaced().forEach(run -> ranges.addAll(List.of(run.filterKey(0), run.endKey())));
    if (!ranges.isEmpty()) {
      awaitReads.run();
      database.noteChange();
      database.rocks.deleteFilesInRanges(family.handle, ranges, true);
      blocks.listRuns();
    }
  }

  /** A quiet shard would otherwise have thousands of files, with a few keys in each. */
  private static void joinSmallFiles(Family family) throws RocksDBException {
    LevelMetaData bottom = family.levels().getLast();
    List<String> small = new ArrayList<>();
    for (SstFileMetaData file : bottom.files().reversed()) {
      if (!KeyBlocks.holdsBlocks(file) || file.size() >= JournalFiles.SMALL_FILE) {
        break;
      }
      small.add(file.fileName());
    }
    if (small.size() > 1) {
      try (CompactionOptions options = new CompactionOptions()) {
        family.rocks.compactFiles(options, family.handle, small, bottom.level(), 0, null);
      }
    }
  }

  /** Gives up the merges that are under way. */
  @Override
  public void close() {
    merges.values().forEach(RunMerge::close);
    merges.clear();
  }
}
