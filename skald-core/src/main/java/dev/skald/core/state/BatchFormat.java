package dev.skald.core.state;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * A log entry's payload: the format's version, the batch's number, a time that had passed, a
 * checksum, flags, and then the length of its body and the body as one LZ4 block. The body has the
 * changes to rows, after their length, any appended rows, as changes and after their length, and
 * then the sections of {@link RecordStreams}. A change is an operation, a key and, unless it
 * deletes, a value. The version covers every row and record too.
 *
 * <p>Before version 4 there are no flags, and the body is only changes. Version 1 has no checksum.
 */
final class BatchFormat {
  static final int PUT = 0;

  /** A put of a key that did not exist, so that deleting it before a checkpoint leaves no trace. */
  static final int INSERT = 1;

  static final int DELETE = 2;

  static final long NO_DELETION = Long.MAX_VALUE;

  private static final int FIRST_WITH_CHECKSUM = 2;
  private static final int FIRST_WITH_RECORDS = 4;

  /** A flag: some of the shard's rows are still of an earlier format. */
  private static final int MIGRATING = 1;

  /** A flag: it changes {@link Table#BACKUP}. */
  private static final int FOR_FOLLOWERS = 2;

  /** A flag: {@link Batch#deletedAt} follows the flags. Since version 5. */
  private static final int REMOVES_LATE = 4;

  /** A flag: the body has appended rows. Since version 6. */
  private static final int APPENDS = 8;

  /** A flag: {@link Batch#dates} come before the body's length. Since version 6. */
  private static final int DATED = 16;

  /** A larger body is unpacked again at its commit, rather than held until then. */
  private static final int MOST_KEPT_BYTES = 512 << 10;

  /** Starts a batch, and is also the value of the {@link Table#META} row. */
  record Header(int format, long number, long time) {
    static Header read(Input in) {
      int version = in.u8();
      if (!Format.isReadable(version)) {
        throw new MalformedException(
            "data of format " + version + " needs a newer release of Skald");
      }
      return new Header(version, in.varlong(), in.varlong());
    }

    Output writeTo(Output out) {
      return out.u8(format).varint(number).varint(time);
    }

    private Header inFormat(int other) {
      return new Header(other, number, time);
    }
  }

  /**
   * A batch's parts. Unless it is {@code forFollowers}, it leaves {@link Table#BACKUP} alone.
   * {@code deletedAt} is the earliest time given to {@link Rows#removesLate}.
   */
  record Batch(
      Header header,
      boolean forFollowers,
      long deletedAt,
      BatchDates dates,
      Input changes,
      Input appended,
      Input sections) {
    /** Gives a copy of each change that it makes to one table, in order. */
    void forEachIn(Table table, Consumer<ChangeIndex.Change> visitor) {
      byte[] bytes = changes.array();
      for (Input in = changes.duplicate(); in.remaining() > 0; ) {
        int start = in.position();
        int operation = in.u8();
        if ((bytes[skipChange(operation, in.varint(), in)] & 0xFF) == table.id()) {
          visitor.accept(ChangeIndex.Change.at(Arrays.copyOfRange(bytes, start, in.position()), 0));
        }
      }
    }
  }

  private final Output body = new Output(1024);
  private final Output packed = new Output(1024);

  /** The batch that {@link #body} belongs to, so that a leader need not unpack its own. */
  private byte[] latest = Bytes.EMPTY;

  /** Makes a batch, to whose body the two writers add their parts. */
  byte[] write(
      Header header,
      boolean forFollowers,
      long deletedAt,
      BatchDates dates,
      Consumer<Output> changes,
      Output appended,
      Consumer<Output> sections) {
    latest = Bytes.EMPTY;
    changes.accept(body.clear().i32(0));
    Bytes.setInt(body.array(), 0, body.size() - Integer.BYTES);
    if (appended.size() > 0) {
      body.i32(appended.size()).raw(appended.array(), 0, appended.size());
    }
    sections.accept(body);

    boolean migrating = header.format < FIRST_WITH_RECORDS;
    (migrating ? header.inFormat(FIRST_WITH_RECORDS) : header).writeTo(packed.clear());
    int checksumAt = packed.size();
    int flags =
        (migrating ? MIGRATING : 0)
            | (forFollowers ? FOR_FOLLOWERS : 0)
            | (appended.size() > 0 ? APPENDS : 0)
            | (dates.isEmpty() ? 0 : DATED);
    if (deletedAt == NO_DELETION) {
      packed.i32(0).u8(flags);
    } else {
      packed.i32(0).u8(flags | REMOVES_LATE).varint(deletedAt);
    }
    Lz4.pack(body, dates.writeTo(packed));
    latest = packed.toBytes();
    Bytes.setInt(latest, checksumAt, checksum(latest, checksumAt));
    packed.release();
    byte[] batch = latest;
    if (body.size() > MOST_KEPT_BYTES) {
      release();
    }
    return batch;
  }

  /** Says that the last batch's parts are no longer needed. */
  void release() {
    latest = Bytes.EMPTY;
    body.release();
  }

  /** What it gives is valid until this reads or writes another batch. */
  @SuppressWarnings("ReferenceEquality")
  Batch read(byte[] batch) {
    Input in = new Input(batch);
    Header header = Header.read(in);
    in.skip(header.format >= FIRST_WITH_CHECKSUM ? Integer.BYTES : 0);
    boolean hasRecords = header.format >= FIRST_WITH_RECORDS;
    int flags = hasRecords ? in.u8() : FOR_FOLLOWERS;
    long deletedAt = (flags & REMOVES_LATE) == 0 ? NO_DELETION : in.varlong();
    BatchDates dates = (flags & DATED) == 0 ? BatchDates.NONE : BatchDates.readIfNext(in);
    if (batch != latest) {
      latest = Bytes.EMPTY;
      Lz4.unpack(in, body);
    }
    Input rest = new Input(body.array(), 0, body.size());
    Input changes = take(rest, hasRecords ? rest.i32() : rest.remaining());
    Input appended = take(rest, (flags & APPENDS) == 0 ? 0 : rest.i32());
    return new Batch(
        (flags & MIGRATING) == 0 ? header : header.inFormat(Format.unmigrated()),
        (flags & FOR_FOLLOWERS) != 0,
        deletedAt,
        dates,
        changes,
        appended,
        rest);
  }

  private static Input take(Input in, int length) {
    int from = in.skip(length);
    return new Input(in.array(), from, from + length);
  }

  /** As {@link Batch#forFollowers}, without unpacking it. */
  static boolean isForFollowers(byte[] batch) {
    Input in = new Input(batch);
    if (Header.read(in).format < FIRST_WITH_RECORDS) {
      return true;
    }
    in.skip(Integer.BYTES);
    return (in.u8() & FOR_FOLLOWERS) != 0;
  }

  /** Covers all of the batch but the four bytes at {@code checksumAt}. */
  private static int checksum(byte[] batch, int checksumAt) {
    CRC32C crc = new CRC32C();
    crc.update(batch, 0, checksumAt);
    crc.update(batch, checksumAt + Integer.BYTES, batch.length - checksumAt - Integer.BYTES);
    return (int) crc.getValue();
  }

  /** Throws MalformedException unless the batch is as its leader sealed it. */
  static void check(byte[] batch) {
    Input in = new Input(batch);
    int format = Header.read(in).format;
    int checksumAt = in.position();
    if (format < FIRST_WITH_CHECKSUM) {
      new BatchFormat().read(batch).forEachIn(Table.META, unused -> {});
    } else if (in.i32() != checksum(batch, checksumAt)) {
      throw new MalformedException("a batch fails its checksum");
    }
  }

  /** Passes over a change from its key on, and returns where that is. */
  static int skipChange(int operation, int keyLength, Input in) {
    int keyAt = in.skip(keyLength);
    if (keyLength == 0 || operation > DELETE) {
      throw new MalformedException("a batch holds an unknown change");
    }
    if (operation != DELETE) {
      in.skip(in.varint());
    }
    return keyAt;
  }
}
