package dev.skald.node.storage.rocks;

import static dev.skald.node.storage.rocks.IndexRun.PAGES_A_CHUNK;

import dev.skald.model.wire.Output;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDBException;

/** Builds one {@link IndexRun} from several, a stretch at a time and in bounded memory. */
final class RunMerge implements AutoCloseable {
  /** Fewer runs are not worth merging while more will come. */
  private static final int LEAST_RUNS = 8;

  /** About a million keys. */
  private static final int PAGES_A_STEP = 32 * PAGES_A_CHUNK;

  /** About 50 MB. */
  private static final int PAGES_A_FILE = 4 * PAGES_A_STEP;

  private final Family family;
  private final List<IndexRun> inputs;
  private final IndexRun output;
  private final RunWriter writer;
  private final Path stem;
  private final RocksSettings settings;
  private final TableWriter.Buffers buffers;
  private final List<TableWriter> files = new ArrayList<>();
  private final Output entries = new Output(1024);
  private int nextPage;
  private long keysWritten;

  /** {@code inputs} are consecutive, and the oldest is first. */
  RunMerge(
      Family family,
      List<IndexRun> inputs,
      Path stem,
      RocksSettings settings,
      TableWriter.Buffers buffers) {
    this.family = family;
    this.inputs = inputs;
    this.stem = stem;
    this.settings = settings;
    this.buffers = buffers;
    long keys = inputs.stream().mapToLong(IndexRun::keys).sum();
    output = new IndexRun(inputs.getFirst().firstBlock(), inputs.getLast().lastBlock(), keys);
    writer = new RunWriter(output);
  }

  /**
   * Chooses the runs to merge, if any: all from the oldest that is no larger than the newer ones
   * together. So both the runs and a key's rewrites grow with the logarithm of the keys.
   *
   * @param full whether no more runs are expected, so that one should be left
   */
  static List<IndexRun> choose(List<IndexRun> runs, boolean full) {
    if (full) {
      return runs.size() > 1 ? runs : List.of();
    }
    long newer = runs.stream().mapToLong(IndexRun::keys).sum();
    for (int first = 0; first + LEAST_RUNS <= runs.size(); first++) {
      newer -= runs.get(first).keys();
      if (runs.get(first).keys() <= newer) {
        return runs.subList(first, runs.size());
      }
    }
    return List.of();
  }

  /** Does some more, and says whether the {@link #files} are complete. */
  @SuppressWarnings("ThreadPriorityCheck") // As in CheckpointFiles.breathe.
  boolean step() throws IOException, RocksDBException {
    if (nextPage % PAGES_A_FILE == 0) {
      Path path = Path.of(stem + "-" + files.size() + ".sst");
      files.add(new TableWriter(path, settings.fileWriting, settings.keyFiles, buffers));
    }
    for (int end = Math.min(output.pages(), nextPage + PAGES_A_STEP); nextPage < end; ) {
      int chunkEnd = Math.min(end, nextPage + PAGES_A_CHUNK);
      entries.clear();
      for (IndexRun input : inputs) {
        read(input, chunkEnd);
      }
      keysWritten += writer.write(entries, nextPage, chunkEnd, files.getLast());
      nextPage = chunkEnd;
      Thread.yield();
    }
    boolean done = nextPage == output.pages();
    if (done && keysWritten != output.keys()) {
      throw new DamagedFilesException("an index of keys lacks some of its entries");
    }
    if (done || nextPage % PAGES_A_FILE == 0) {
      files.getLast().finish();
      files.getLast().warm(settings);
    }
    return done;
  }

  /** Adds the input's pages that share hashes with the output's next pages, up to {@code end}. */
  private void read(IndexRun input, int end) throws RocksDBException {
    int first = (int) ((long) nextPage * input.pages() / output.pages());
    int after = (int) Math.ceilDiv((long) end * input.pages(), output.pages());
    family.scan(
        input.pageKey(first),
        input.pageKey(after),
        false,
        (key, value) -> {
          if (IndexRun.isPage(key)) {
            entries.raw(value);
          }
          return true;
        });
  }

  List<Path> files() {
    return files.stream().map(file -> file.path).toList();
  }

  /** Removes whichever files RocksDB has not taken. */
  @Override
  public void close() {
    for (TableWriter file : files) {
      file.close();
      Folders.deleteScratch(file.path);
    }
  }
}
