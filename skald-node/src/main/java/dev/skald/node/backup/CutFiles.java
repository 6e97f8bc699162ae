package dev.skald.node.backup;

import dev.skald.core.backup.ShardCut;
import dev.skald.core.host.CutReader;
import dev.skald.core.port.Store;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.Sha256;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/** Reads the files of one node's cuts at a bounded rate, and has the node keep them meanwhile. */
public final class CutFiles {
  /** A table's end holds the random identity that RocksDB gave it, and a table never changes. */
  public static final int TAIL_BYTES = 16 << 10;

  /** The node that keeps the cuts. */
  public interface Source {
    byte[] read(ShardCut cut, int part, long offset, int length) throws IOException;

    void renew(ShardCut cut) throws IOException;

    void release(ShardCut cut) throws IOException;

    /** Whether the node says that it no longer has the cut, as after a move. */
    default boolean hasLost(ShardCut cut) {
      return false;
    }
  }

  /** Puts a cut's parts in a backup, and gives their names there. */
  public interface Copier {
    List<String> copy(ShardCut cut) throws IOException;
  }

  /** Takes a file piece by piece. */
  public interface Sink {
    void write(byte[] bytes) throws IOException;
  }

  private final Source source;
  private final long bytesPerSecond;
  private final Queue<ShardCut> waiting;
  private long nextReadAt = System.nanoTime();

  /** {@code rate} is in MB a second. */
  public CutFiles(Source source, List<ShardCut> cuts, int rate) {
    this.source = source;
    bytesPerSecond = rate * 1_000_000L;
    waiting = new ConcurrentLinkedQueue<>(cuts);
  }

  /**
   * Copies the cuts in turn, and releases each once it has been copied. It leaves out any that the
   * node has lost, if other replicas keep that.
   */
  public List<BackupStore.Shard> copyEach(Copier copier) throws IOException {
    List<BackupStore.Shard> shards = new ArrayList<>();
    CutLeases leases = new CutLeases(waiting, source::renew);
    try (leases) {
      for (ShardCut cut; (cut = waiting.peek()) != null; ) {
        try {
          shards.add(new BackupStore.Shard(cut, copier.copy(cut)));
          source.release(cut);
        } catch (IOException failure) {
          // A cut with no mark is of format 5, whose coordinator would not miss a shard.
          if (failure instanceof InterruptedIOException
              || cut.mark() == null
              || !source.hasLost(cut)) {
            throw failure;
          }
        }
        waiting.remove();
      }
    }
    return shards;
  }

  public static boolean isTable(Store.Part part) {
    return part.name().endsWith(".sst");
  }

  /** What identifies a part's contents. Of a table it reads only the end. */
  public String hashOf(ShardCut cut, int number) throws IOException {
    Store.Part part = cut.parts().get(number);
    if (isTable(part)) {
      long start = Math.max(0, part.size() - TAIL_BYTES);
      return hashOfTable(part.size(), read(cut, number, start, TAIL_BYTES));
    }
    MessageDigest digest = Sha256.newDigest();
    transfer(cut, number, digest::update);
    return HexFormat.of().formatHex(digest.digest());
  }

  public static String hashOfTable(long size, byte[] tail) {
    MessageDigest digest = Sha256.newDigest();
    digest.update(new Output(8).i64(size).toBytes());
    return HexFormat.of().formatHex(digest.digest(tail));
  }

  public void transfer(ShardCut cut, int part, Sink sink) throws IOException {
    for (long at = 0; at < cut.parts().get(part).size(); at += CutReader.MAX_READ) {
      sink.write(read(cut, part, at, CutReader.MAX_READ));
    }
  }

  /** Waits until so many more bytes may be moved. */
  void pace(int length) throws IOException {
    long now = System.nanoTime();
    Attempts.sleep(TimeUnit.NANOSECONDS.toMillis(Math.max(0, nextReadAt - now)));
    nextReadAt = Math.max(now, nextReadAt) + TimeUnit.SECONDS.toNanos(length) / bytesPerSecond;
  }

  private byte[] read(ShardCut cut, int part, long offset, int most) throws IOException {
    int length = (int) Math.min(most, cut.parts().get(part).size() - offset);
    pace(length);
    byte[] bytes = source.read(cut, part, offset, length);
    if (bytes.length != length) {
      throw new IOException(
          "A file of shard " + cut.shard() + " is shorter than it was said to be");
    }
    return bytes;
  }
}
