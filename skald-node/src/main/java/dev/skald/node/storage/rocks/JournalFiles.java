package dev.skald.node.storage.rocks;

import dev.skald.core.port.Store;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactionOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Looks after the journal's files. A checkpoint adds one for each retention, and they seldom
 * overlap, so they need no regular compaction. For each, a note among the store's own rows gives
 * its last key and when it can be deleted whole.
 */
public final class JournalFiles {
  /**
   * What has expired.
   *
   * @param notes the keys of the expired files' notes, by retention, in order
   * @param next the earliest expiry that is still to come
   */
  record Expired(List<List<byte[]>> notes, long next) {}

  public static final int SMALL_FILE = 128 << 10;
  public static final int FILES_TO_JOIN = 16;

  /** The bytes of a key that give its table and retention. */
  private static final int PREFIX = 5;

  private static final int NOTE_PREFIX = 2;
  private static final byte[] FIRST_NOTE = {Database.OWN_TABLE, 1};
  private static final byte[] AFTER_NOTES = {Database.OWN_TABLE, 2};

  private JournalFiles() {}

  /** The key of the note for a file that ends with {@code lastKey}. Its value is the expiry. */
  static byte[] noteKey(byte[] lastKey) {
    return new Output(16).raw(FIRST_NOTE).raw(lastKey).toBytes();
  }

  static boolean sameRetention(byte[] key, byte[] other) {
    return Arrays.equals(key, 0, PREFIX, other, 0, PREFIX);
  }

  /** Gives null if the key comes after all that are stored under its retention. */
  static byte @Nullable [] endOfFileHolding(Database database, byte[] key) throws RocksDBException {
    byte[][] end = {null};
    database.rows.scan(
        noteKey(key),
        afterRetention(noteKey(key)),
        true,
        (note, expiry) -> {
          end[0] = journalKey(note);
          return false;
        });
    return end[0];
  }

  /** Finds the files whose rows all expired before {@code time}. It writes nothing. */
  static Expired findExpired(Database database, long time) throws RocksDBException {
    List<List<byte[]>> expired = new ArrayList<>();
    long[] next = {Store.NEVER};
    byte[][] from = {FIRST_NOTE};
    Store.RowVisitor visitor =
        (note, value) -> {
          long expiry = Bytes.getLong(value, 0);
          if (expiry >= time) {
            next[0] = Math.min(next[0], expiry);
            from[0] = afterRetention(note);
            return false;
          }
          if (expired.isEmpty()
              || !sameRetention(journalKey(note), journalKey(expired.getLast().getLast()))) {
            expired.add(new ArrayList<>());
          }
          return expired.getLast().add(note);
        };
    while (!database.rows.scan(from[0], AFTER_NOTES, true, visitor)) {
      // The visitor has moved on to the next retention.
    }
    return new Expired(expired, next[0]);
  }

  /** Deletes what has expired, but for files at level 0, which RocksDB passes over. */
  static void delete(Database database, Expired expired) throws RocksDBException {
    for (List<byte[]> notes : expired.notes()) {
      byte[] last = journalKey(notes.getLast());
      List<byte[]> range = List.of(Arrays.copyOf(last, PREFIX), last);
      database.noteChange();
      database.rocks.deleteFilesInRanges(database.journal.handle, range, true);
    }
  }

  /**
   * Deletes the expired files that come after one that has not expired, as they do once a clock has
   * been ahead. It reads every note, and spends none.
   */
  public static void deleteOutOfOrder(Database database, long time) throws RocksDBException {
    List<byte[]> ranges = new ArrayList<>();
    byte[][] kept = {null};
    boolean[] inRun = {false};
    database.rows.scan(
        FIRST_NOTE,
        AFTER_NOTES,
        true,
        (note, expiry) -> {
          byte[] last = journalKey(note);
          if (Bytes.getLong(expiry, 0) >= time) {
            kept[0] = last;
            inRun[0] = false;
          } else if (kept[0] != null && sameRetention(kept[0], last)) {
            if (inRun[0]) {
              ranges.removeLast();
            } else {
              ranges.add(Arrays.copyOf(kept[0], kept[0].length + 1));
            }
            ranges.add(last);
            inRun[0] = true;
          }
          return true;
        });
    if (!ranges.isEmpty()) {
      database.noteChange();
      database.rocks.deleteFilesInRanges(database.journal.handle, ranges, true);
    }
  }

  /** Merges each file of replaced rows with the one that held them, which drops the old rows. */
  public static void mergeReplacements(Database database) throws RocksDBException {
    while (true) {
      List<LevelMetaData> levels = database.journal.levels();
      List<SstFileMetaData> above =
          levels.subList(0, levels.size() - 1).stream()
              .flatMap(level -> level.files().stream())
              .toList();
      if (above.isEmpty()) {
        return;
      }
      // The oldest goes first, since RocksDB adds whatever overlaps a file from below.
      merge(database, List.of(above.getLast()), levels.getLast().level());
    }
  }

  /**
   * Joins the small files that a quiet shard makes, which would otherwise number thousands. A file
   * lasts as long as its last row, so it joins only those that expire within one period.
   */
  public static void joinSmallFiles(Database database, long periodMillis) throws RocksDBException {
    LevelMetaData bottom = database.journal.levels().getLast();
    List<SstFileMetaData> run = new ArrayList<>();
    long runPeriod = 0;
    for (SstFileMetaData file : bottom.files()) {
      byte[] note = file.size() < SMALL_FILE ? database.rows.get(noteKey(file.largestKey())) : null;
      long period = note == null ? -1 : Bytes.getLong(note, 0) / periodMillis;
      if (!run.isEmpty()
          && (period != runPeriod
              || !sameRetention(run.getLast().largestKey(), file.smallestKey()))) {
        join(database, run, bottom.level());
      }
      if (note != null) {
        run.add(file);
        runPeriod = period;
      }
    }
    join(database, run, bottom.level());
  }

  private static void join(Database database, List<SstFileMetaData> run, int level)
      throws RocksDBException {
    if (run.size() >= FILES_TO_JOIN) {
      merge(database, run, level);
    }
    run.clear();
  }

  private static void merge(Database database, List<SstFileMetaData> files, int level)
      throws RocksDBException {
    List<String> names = files.stream().map(SstFileMetaData::fileName).toList();
    try (CompactionOptions options = new CompactionOptions()) {
      database.rocks.compactFiles(options, database.journal.handle, names, level, 0, null);
    }
  }

  private static byte[] afterRetention(byte[] noteKey) {
    return new Output(16).raw(noteKey, 0, NOTE_PREFIX + PREFIX).i64(-1).u8(0xFF).toBytes();
  }

  private static byte[] journalKey(byte[] noteKey) {
    return Arrays.copyOfRange(noteKey, NOTE_PREFIX, noteKey.length);
  }
}
