package dev.skald.cli.local;

import dev.skald.core.backup.ShardCut;
import dev.skald.core.host.CutReader;
import dev.skald.core.port.Store;
import dev.skald.core.shard.RetainedCut;
import dev.skald.core.wire.Output;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies one node's cuts into a backup folder, at a bounded rate, but for the files that it has.
 */
final class CutCopier {
  /** A table's end holds the random identity that RocksDB gave it, and a table never changes. */
  private static final int TAIL_BYTES = 16 << 10;

  /** Syncing as it goes keeps a node on the same disk from queueing behind one huge flush. */
  private static final int SYNC_BYTES = 4 << 20;

  private static final long RENEW_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RetainedCut.LEASE_MILLIS / 4);

  private final CutClient client;
  private final BackupFolder folder;
  private final long bytesPerSecond;
  private final AtomicLong copied;
  private final List<ShardCut> waiting;
  private long nextReadAt = System.nanoTime();
  private long renewedAt = nextReadAt;

  /** {@code copied} counts the bytes of the files that were new. */
  CutCopier(
      CutClient client,
      BackupFolder folder,
      List<ShardCut> cuts,
      long bytesPerSecond,
      AtomicLong copied) {
    this.client = client;
    this.folder = folder;
    this.bytesPerSecond = bytesPerSecond;
    this.copied = copied;
    waiting = new ArrayList<>(cuts);
  }

  List<BackupFolder.Shard> copy() throws IOException {
    List<BackupFolder.Shard> shards = new ArrayList<>();
    while (!waiting.isEmpty()) {
      ShardCut cut = waiting.removeFirst();
      List<String> files = new ArrayList<>();
      for (int part = 0; part < cut.parts().size(); part++) {
        files.add(copy(cut, part));
      }
      shards.add(new BackupFolder.Shard(cut, files));
      client.release(cut);
    }
    return shards;
  }

  private String copy(ShardCut cut, int number) throws IOException {
    Store.Part part = cut.parts().get(number);
    String table = part.name().endsWith(".sst") ? nameOfTable(cut, number) : null;
    if (table != null && folder.has(table, part.size())) {
      return table;
    }
    Path draft = folder.draft();
    try {
      try (FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE)) {
        for (long at = 0; at < part.size(); at += CutReader.MAX_READ) {
          ByteBuffer chunk = ByteBuffer.wrap(read(cut, number, at, CutReader.MAX_READ));
          while (chunk.hasRemaining()) {
            out.write(chunk);
          }
          if (at > 0 && at % SYNC_BYTES == 0) {
            out.force(false);
          }
        }
      }
      String name = table != null ? table : BackupFolder.nameOf(draft);
      folder.keep(draft, name);
      copied.addAndGet(part.size());
      return name;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private String nameOfTable(ShardCut cut, int part) throws IOException {
    long size = cut.parts().get(part).size();
    MessageDigest digest = BackupFolder.sha256();
    digest.update(new Output(8).i64(size).toBytes());
    return HexFormat.of()
        .formatHex(digest.digest(read(cut, part, Math.max(0, size - TAIL_BYTES), TAIL_BYTES)));
  }

  private byte[] read(ShardCut cut, int part, long offset, int most) throws IOException {
    int length = (int) Math.min(most, cut.parts().get(part).size() - offset);
    long now = System.nanoTime();
    client.sleep(TimeUnit.NANOSECONDS.toMillis(Math.max(0, nextReadAt - now)));
    nextReadAt = Math.max(now, nextReadAt) + TimeUnit.SECONDS.toNanos(length) / bytesPerSecond;
    if (now - renewedAt > RENEW_NANOS) {
      renewedAt = now;
      for (ShardCut later : waiting) {
        client.describe(later.node(), later.shard(), later.number());
      }
    }
    return client.read(cut, part, offset, length);
  }
}
