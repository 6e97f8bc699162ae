package dev.skald.node.storage;

import dev.skald.core.port.Store;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.CompactionOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Looks after the journal's files. A checkpoint adds one for each retention, and they never
 * overlap, so they need no compaction. A note among the rows says when each can be deleted whole.
 */
final class JournalFiles {
  /** The bytes of a key that give its table and retention. */
  static final int PREFIX = 5;

  private static final int NOTE_PREFIX = 2;
  private static final byte[] FIRST_NOTE = {Database.OWN_TABLE, 1};
  private static final byte[] AFTER_NOTES = {Database.OWN_TABLE, 2};
  private static final int SMALL_FILE = 512 << 10;
  private static final int FILES_TO_JOIN = 32;
  private static final int MOST_EXPIRED_AT_ONCE = 4096;

  private int smallFilesAdded = FILES_TO_JOIN;

  /** The key of the note for a file that ends with {@code lastKey}. Its value is the expiry. */
  static byte[] noteKey(byte[] lastKey) {
    return new Output(16).raw(FIRST_NOTE).raw(lastKey).toBytes();
  }

  /** Deletes the files whose rows all expired before {@code time}, and gives their notes' keys. */
  List<byte[]> expire(Database database, long time) throws RocksDBException {
    List<byte[]> expired = new ArrayList<>();
    for (byte[] from = FIRST_NOTE; ; ) {
      List<byte[]> notes = notesOfOneRetention(database, from, time);
      if (notes.isEmpty()) {
        return expired;
      }
      byte[] prefix = Arrays.copyOf(notes.removeFirst(), NOTE_PREFIX + PREFIX);
      if (!notes.isEmpty()) {
        List<byte[]> range = List.of(journalKey(prefix), journalKey(notes.getLast()));
        database.rocks.deleteFilesInRanges(database.journal, range, true);
        expired.addAll(notes);
      }
      from = new Output(16).raw(prefix).i64(-1).u8(0xFF).toBytes();
    }
  }

  void added(long fileBytes) {
    smallFilesAdded += fileBytes < SMALL_FILE ? 1 : 0;
  }

  /** Joins the small files that a quiet shard makes, which would otherwise number thousands. */
  void joinSmallFiles(Database database) throws RocksDBException {
    if (smallFilesAdded < FILES_TO_JOIN) {
      return;
    }
    smallFilesAdded = 0;
    var bottom = database.rocks.getColumnFamilyMetaData(database.journal).levels().getLast();
    List<SstFileMetaData> run = new ArrayList<>();
    for (SstFileMetaData file : bottom.files()) {
      boolean small = file.size() < SMALL_FILE;
      if (!small || (!run.isEmpty() && !sameRetention(run.getLast().largestKey(), file))) {
        join(database, run, bottom.level());
      }
      if (small) {
        run.add(file);
      }
    }
    join(database, run, bottom.level());
  }

  private static boolean sameRetention(byte[] key, SstFileMetaData file) {
    return Arrays.equals(key, 0, PREFIX, file.smallestKey(), 0, PREFIX);
  }

  private static void join(Database database, List<SstFileMetaData> run, int level)
      throws RocksDBException {
    if (run.size() >= FILES_TO_JOIN / 2) {
      List<String> names = run.stream().map(SstFileMetaData::fileName).toList();
      try (CompactionOptions options = new CompactionOptions()) {
        database.rocks.compactFiles(options, database.journal, names, level, 0, null);
      }
    }
    run.clear();
  }

  /** Gives the next note's key, then the keys of the expired notes that start its retention. */
  private static List<byte[]> notesOfOneRetention(Database database, byte[] from, long time)
      throws RocksDBException {
    List<byte[]> notes = new ArrayList<>();
    int length = NOTE_PREFIX + PREFIX;
    Store.RowVisitor visitor =
        (key, value) -> {
          if (notes.isEmpty()) {
            notes.add(key);
          }
          return Arrays.equals(key, 0, length, notes.getFirst(), 0, length)
              && Bytes.getLong(value, 0) < time
              && notes.size() <= MOST_EXPIRED_AT_ONCE
              && notes.add(key);
        };
    database.scan(database.rows, from, AFTER_NOTES, true, visitor);
    return notes;
  }

  private static byte[] journalKey(byte[] noteKey) {
    return Arrays.copyOfRange(noteKey, NOTE_PREFIX, noteKey.length);
  }
}
