package dev.skald.cli.backup;

import dev.skald.core.backup.ShardCut;
import dev.skald.core.port.Store;
import dev.skald.node.backup.BackupStore;
import dev.skald.node.backup.CutFiles;
import dev.skald.node.storage.StoreCheck;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Copies one node's cuts into a backup folder, at a bounded rate, but for the tables of which it
 * has intact copies. Each cut is checked as it lies in the folder.
 */
final class CutCopier {
  /** Syncing as it goes keeps a node on the same disk from queueing behind one huge flush. */
  private static final int SYNC_BYTES = 4 << 20;

  private final CutFiles cuts;
  private final BackupFolder folder;
  private final Path scratch;
  private final StoreCheck check;
  private final Consumer<String> say;
  private final AtomicLong copied;

  /** {@code copied} counts the bytes of the files that were new. */
  CutCopier(
      CutFiles cuts,
      BackupFolder folder,
      Path scratch,
      StoreCheck check,
      Consumer<String> say,
      AtomicLong copied) {
    this.cuts = cuts;
    this.folder = folder;
    this.scratch = scratch;
    this.check = check;
    this.say = say;
    this.copied = copied;
  }

  List<BackupStore.Shard> copyAll() throws IOException {
    return cuts.copyEach(this::copy);
  }

  private List<String> copy(ShardCut cut) throws IOException {
    try (PlainFiles plain = folder.plainFiles(scratch)) {
      List<String> names = new ArrayList<>();
      List<Path> files = new ArrayList<>();
      for (int part = 0; part < cut.parts().size(); part++) {
        String hash = copy(cut, part, plain);
        names.add(folder.nameOf(hash));
        files.add(plain.file(hash));
      }
      try {
        check.verifyStore(cut.parts(), files);
      } catch (IOException e) {
        throw damagedCopy(cut, e);
      }
      return names;
    }
  }

  private String copy(ShardCut cut, int number, PlainFiles plain) throws IOException {
    Store.Part part = cut.parts().get(number);
    String table = CutFiles.isTable(part) ? cuts.hashOf(cut, number) : null;
    if (table != null && hasIntact(table, plain)) {
      return table;
    }
    Path draft = plain.draft();
    try {
      try (FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE)) {
        cuts.transfer(cut, number, bytes -> append(out, ByteBuffer.wrap(bytes)));
      }
      if (table != null) {
        try {
          verify(draft, table);
        } catch (IOException e) {
          throw damagedCopy(cut, e);
        }
      }
      String name = table != null ? table : BackupStore.hashOf(draft);
      plain.keep(draft, name);
      copied.addAndGet(part.size());
      return name;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private static void append(FileChannel out, ByteBuffer chunk) throws IOException {
    while (chunk.hasRemaining()) {
      out.write(chunk);
    }
    if (out.position() % SYNC_BYTES == 0) {
      out.force(false);
    }
  }

  private static IOException damagedCopy(ShardCut cut, IOException cause) {
    return new IOException(
        "The copy of shard " + cut.shard() + " is damaged: " + cause.getMessage(), cause);
  }

  private boolean hasIntact(String table, PlainFiles plain) {
    Path file = folder.file(folder.nameOf(table));
    try {
      if (!Folders.exists(file)) {
        return false;
      }
      verify(plain.file(table), table);
      return true;
    } catch (IOException e) {
      say.accept(file + " is damaged, and is copied again. Check that disk.");
      return false;
    }
  }

  private void verify(Path file, String table) throws IOException {
    long size = Files.size(file);
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(Math.max(0, size - CutFiles.TAIL_BYTES));
      if (!CutFiles.hashOfTable(size, in.readAllBytes()).equals(table)) {
        throw new IOException("a table does not end as it should");
      }
    }
    check.verifyTable(file);
  }
}
