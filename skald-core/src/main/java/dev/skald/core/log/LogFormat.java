package dev.skald.core.log;

import dev.skald.model.wire.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a segment: a header block, then frames of records. Each frame starts on a block and
 * is synced before the next is written. Checksums cover the segment's random salt and the offset,
 * so nothing left from a file's earlier use can pass for new.
 *
 * <p>Numbers are big-endian, and a block is 4 KiB. These are the fields, with their bytes:
 *
 * <ul>
 *   <li>Header: "SKLG" 4, version 4, sequence 8, salt 8, capacity 4, checksum 4, and an optional
 *       mark 4 that the file is at least as long as its capacity.
 *   <li>Frame: salt 8, length 4, checksum 4, and then records.
 *   <li>Record: checksum 4, payload length 4, kind 1, shard 4, term 4, previous term or vote 4,
 *       index 8, committed index 8, and the payload.
 * </ul>
 *
 * <p>A segment's first record is its opening, which holds every replica's term, vote, marks and
 * range of entries, and the index of the segment before.
 */
final class LogFormat {
  static final int SEGMENT_HEADER = 36;
  static final int FRAME_HEADER = 16;
  static final int RECORD_HEADER = 37;

  private static final int MAGIC = 0x534B4C47; // "SKLG"
  private static final int VERSION = 1;
  private static final int HEADER_FIELDS = 28;
  private static final int END_FIELDS = 12;
  private static final Write.Kind[] KINDS = Write.Kind.values();

  /**
   * What a segment's first block says.
   *
   * @param sized whether the file was made as long as its capacity, so that a shorter one has been
   *     cut. A second checksum says so, which releases before 0.3.0 neither write nor read.
   */
  record Header(long sequence, long salt, int capacity, boolean sized) {}

  /** Where the durable frames of the newest segment end. */
  record End(long sequence, int offset) {
    boolean isBeyond(End other) {
      return sequence != other.sequence ? sequence > other.sequence : offset > other.offset;
    }
  }

  private LogFormat() {}

  static int roundUp(int bytes, int block) {
    return Math.ceilDiv(bytes, block) * block;
  }

  static void putHeader(ByteBuffer out, Header header, int block) {
    out.clear().putInt(MAGIC).putInt(VERSION);
    out.putLong(header.sequence()).putLong(header.salt()).putInt(header.capacity());
    out.putInt(checksum(0, 0, out.slice(0, HEADER_FIELDS)));
    out.putInt(header.sized() ? sizedMark(header.salt()) : 0);
    finish(out, block);
  }

  /** Gives null for a damaged header. */
  static @Nullable Header header(byte[] bytes) {
    int covered = HEADER_FIELDS;
    if (bytes.length < SEGMENT_HEADER
        || Bytes.getInt(bytes, 0) != MAGIC
        || Bytes.getInt(bytes, covered) != checksum(0, 0, ByteBuffer.wrap(bytes, 0, covered))) {
      return null;
    }
    int version = Bytes.getInt(bytes, 4);
    if (version != VERSION) {
      throw new IllegalStateException(
          "the log has format " + version + ", and this release reads format " + VERSION);
    }
    long salt = Bytes.getLong(bytes, 16);
    boolean sized = Bytes.getInt(bytes, covered + 4) == sizedMark(salt);
    return new Header(Bytes.getLong(bytes, 8), salt, Bytes.getInt(bytes, 24), sized);
  }

  private static int sizedMark(long salt) {
    return (int) Bytes.mix(salt) | 1;
  }

  static void putEnd(ByteBuffer out, End end, int block) {
    out.clear().putLong(end.sequence()).putInt(end.offset());
    out.putInt(checksum(MAGIC, 0, out.slice(0, END_FIELDS)));
    finish(out, block);
  }

  /** Gives null for a mark that is torn or damaged. */
  static @Nullable End end(byte[] bytes) {
    return bytes.length >= END_FIELDS + 4
            && Bytes.getInt(bytes, END_FIELDS)
                == checksum(MAGIC, 0, ByteBuffer.wrap(bytes, 0, END_FIELDS))
        ? new End(Bytes.getLong(bytes, 0), Bytes.getInt(bytes, 8))
        : null;
  }

  static int frameSize(List<Write> writes, int block) {
    int size = FRAME_HEADER;
    for (Write write : writes) {
      size += write.size();
    }
    return roundUp(size, block);
  }

  /** Leaves {@code out} holding a frame for this offset, ready to be written. */
  static void putFrame(ByteBuffer out, long salt, int offset, List<Write> writes, int block) {
    out.clear().position(FRAME_HEADER);
    for (Write write : writes) {
      int at = out.position();
      out.putInt(0).putInt(write.payload().length).put((byte) write.kind().ordinal());
      out.putInt(write.shard()).putInt(write.term()).putInt(write.detail());
      out.putLong(write.index()).putLong(write.committed()).put(write.payload());
      out.putInt(at, checksum(salt, offset + at, out.slice(at + 4, write.size() - 4)));
    }
    out.putLong(0, salt).putInt(8, out.position());
    out.putInt(12, checksum(salt, offset, out.slice(0, 12)));
    finish(out, block);
  }

  /** The unpadded length of the frame whose header is at {@code at}, or -1 if none is. */
  static int frameLength(byte[] bytes, int at, long salt, int offset) {
    if (bytes.length - at < FRAME_HEADER
        || Bytes.getLong(bytes, at) != salt
        || Bytes.getInt(bytes, at + 12) != checksum(salt, offset, ByteBuffer.wrap(bytes, at, 12))) {
      return -1;
    }
    int length = Bytes.getInt(bytes, at + 8);
    return length < FRAME_HEADER ? -1 : length;
  }

  /** The records of the frame at {@code at}, or null unless all of it is sound. */
  static @Nullable List<Write> frame(byte[] bytes, int at, long salt, int offset) {
    List<Write> writes = new ArrayList<>();
    return checkFrame(bytes, at, salt, offset, start -> writes.add(decode(bytes, start)))
        ? writes
        : null;
  }

  /** Says whether all of the frame is sound, and gives where each sound record starts. */
  static boolean checkFrame(byte[] bytes, int at, long salt, int offset, IntConsumer records) {
    int length = frameLength(bytes, at, salt, offset);
    if (length < 0 || length > bytes.length - at) {
      return false;
    }
    for (int done = FRAME_HEADER; done < length; ) {
      int size = recordSize(bytes, at + done, at + length, salt, offset + done);
      if (size < 0) {
        return false;
      }
      records.accept(at + done);
      done += size;
    }
    return true;
  }

  /** The record at {@code at}, or null unless it is sound and ends by {@code end}. */
  static @Nullable Write record(byte[] bytes, int at, int end, long salt, int offset) {
    return recordSize(bytes, at, end, salt, offset) < 0 ? null : decode(bytes, at);
  }

  private static int recordSize(byte[] bytes, int at, int end, long salt, int offset) {
    if (end - at < RECORD_HEADER) {
      return -1;
    }
    int length = Bytes.getInt(bytes, at + 4);
    int kind = bytes[at + 8] & 0xFF;
    if (length < 0 || length > end - at - RECORD_HEADER || kind >= KINDS.length) {
      return -1;
    }
    ByteBuffer covered = ByteBuffer.wrap(bytes, at + 4, RECORD_HEADER - 4 + length);
    return Bytes.getInt(bytes, at) == checksum(salt, offset, covered) ? RECORD_HEADER + length : -1;
  }

  private static Write decode(byte[] bytes, int at) {
    int length = Bytes.getInt(bytes, at + 4);
    return new Write(
        KINDS[bytes[at + 8]],
        Bytes.getInt(bytes, at + 9),
        Bytes.getInt(bytes, at + 13),
        Bytes.getInt(bytes, at + 17),
        Bytes.getLong(bytes, at + 21),
        Bytes.getLong(bytes, at + 29),
        Arrays.copyOfRange(bytes, at + RECORD_HEADER, at + RECORD_HEADER + length));
  }

  private static void finish(ByteBuffer out, int block) {
    int padded = roundUp(out.position(), block);
    while (padded - out.position() >= 8) {
      out.putLong(0);
    }
    while (out.position() < padded) {
      out.put((byte) 0);
    }
    out.flip();
  }

  private static int checksum(long salt, int offset, ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) Bytes.mix(Bytes.mix(salt + offset) ^ crc.getValue());
  }
}
