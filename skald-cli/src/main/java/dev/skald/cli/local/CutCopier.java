package dev.skald.cli.local;

import dev.skald.core.backup.ShardCut;
import dev.skald.core.host.CutReader;
import dev.skald.core.port.Store;
import dev.skald.core.shard.RetainedCut;
import dev.skald.core.wire.Output;
import dev.skald.node.storage.Folders;
import dev.skald.node.storage.StoreCheck;
import java.io.IOException;
import java.io.InputStream;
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
import java.util.function.Consumer;

/**
 * Copies one node's cuts into a backup folder, at a bounded rate, but for the tables of which it
 * has intact copies. Each cut is checked as it lies in the folder.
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
  private final StoreCheck check;
  private final Consumer<String> say;
  private final long bytesPerSecond;
  private final AtomicLong copied;
  private final List<ShardCut> waiting;
  private long nextReadAt = System.nanoTime();
  private long renewedAt = nextReadAt;

  /** {@code copied} counts the bytes of the files that were new. */
  CutCopier(
      CutClient client,
      BackupFolder folder,
      StoreCheck check,
      Consumer<String> say,
      List<ShardCut> cuts,
      long bytesPerSecond,
      AtomicLong copied) {
    this.client = client;
    this.folder = folder;
    this.check = check;
    this.say = say;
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
      try {
        check.verifyStore(cut.parts(), files.stream().map(folder::file).toList());
      } catch (IOException e) {
        throw damagedCopy(cut, e);
      }
      shards.add(new BackupFolder.Shard(cut, files));
      client.release(cut);
    }
    return shards;
  }

  private String copy(ShardCut cut, int number) throws IOException {
    Store.Part part = cut.parts().get(number);
    String table = part.name().endsWith(".sst") ? nameOfTable(cut, number) : null;
    if (table != null && hasIntact(table)) {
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
      if (table != null) {
        try {
          verify(draft, table);
        } catch (IOException e) {
          throw damagedCopy(cut, e);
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

  private static IOException damagedCopy(ShardCut cut, IOException cause) {
    return new IOException(
        "The copy of shard " + cut.shard() + " is damaged: " + cause.getMessage(), cause);
  }

  private boolean hasIntact(String table) {
    Path file = folder.file(table);
    try {
      if (!Folders.exists(file)) {
        return false;
      }
      verify(file, table);
      return true;
    } catch (IOException e) {
      say.accept(file + " is damaged, and is copied again. Check that disk.");
      return false;
    }
  }

  private void verify(Path file, String table) throws IOException {
    long size = Files.size(file);
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(Math.max(0, size - TAIL_BYTES));
      if (!nameOfTable(size, in.readAllBytes()).equals(table)) {
        throw new IOException("a table does not end as it should");
      }
    }
    check.verifyTable(file);
  }

  private String nameOfTable(ShardCut cut, int part) throws IOException {
    long size = cut.parts().get(part).size();
    return nameOfTable(size, read(cut, part, Math.max(0, size - TAIL_BYTES), TAIL_BYTES));
  }

  private static String nameOfTable(long size, byte[] tail) {
    MessageDigest digest = BackupFolder.sha256();
    digest.update(new Output(8).i64(size).toBytes());
    return HexFormat.of().formatHex(digest.digest(tail));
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
