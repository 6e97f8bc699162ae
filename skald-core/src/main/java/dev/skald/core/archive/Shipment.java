package dev.skald.core.archive;

import dev.skald.core.backup.Segment;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The head of one object of the archive, which has the segments that one node had ready. It comes
 * first, so that a restore can be planned from a few kilobytes of each object. The batches follow,
 * each after its length.
 *
 * @param build the hash of the code that the node ran
 */
public record Shipment(int format, long build, List<Segment.Link> links) {
  private static final Pattern NAME = Pattern.compile("([0-9]{15})-([0-9]{15})-[0-9a-f]{16}");

  /**
   * Has the latest cut that the segments reach, the earliest that they follow, and {@code salt}.
   */
  public static String nameOf(List<Segment> segments, long salt) {
    long latest = segments.stream().mapToLong(each -> each.link().to().cut()).max().orElseThrow();
    long first = segments.stream().mapToLong(each -> each.link().from().cut()).min().orElseThrow();
    return String.format(Locale.ROOT, "%s-%015d-%016x", namesFrom(latest), first, salt);
  }

  /** A name that sorts before this is of an object that holds nothing from after that cut. */
  public static String namesFrom(long cut) {
    return String.format(Locale.ROOT, "%015d", cut);
  }

  /** Whether that is the name of an object which may hold batches from between those cuts. */
  public static boolean mayLieBetween(String name, long from, long to) {
    Matcher parts = NAME.matcher(name);
    return parts.matches()
        && Long.parseLong(parts.group(1)) >= from
        && Long.parseLong(parts.group(2)) < to;
  }

  public static void write(int format, long build, List<Segment> segments, OutputStream to)
      throws IOException {
    Output head = new Output(256).u8(format).i64(build).varint(segments.size());
    segments.forEach(segment -> segment.link().writeTo(head));
    DataOutputStream out = new DataOutputStream(to);
    writePiece(head.toBytes(), out);
    for (Segment segment : segments) {
      for (byte[] batch : segment.batches()) {
        writePiece(batch, out);
      }
    }
  }

  private static void writePiece(byte[] bytes, DataOutputStream out) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  /** Reads no further than the head. */
  public static Shipment read(InputStream object) throws IOException {
    try {
      Input head = new Input(readPiece(object));
      int format = head.u8();
      if (!Format.isReadable(format)) {
        throw new IOException(
            "The archive has format " + format + ", which this release can't read");
      }
      return new Shipment(format, head.i64(), head.list(Segment.Link::read));
    } catch (MalformedException notOurs) {
      throw new IOException("An object of the archive can't be read", notOurs);
    }
  }

  /** Reads an object from its start, and no further than that segment. */
  public static List<byte[]> batchesIn(InputStream object, Segment.Link wanted) throws IOException {
    for (Segment.Link link : read(object).links) {
      List<byte[]> batches = readBatches(object, link);
      if (link.equals(wanted)) {
        return batches;
      }
    }
    throw new IOException("An object of the archive has changed since the restore was planned");
  }

  /** The latest cut that needs none of the segments which can't be read from that object. */
  public static long intactUpTo(InputStream object) throws IOException {
    Queue<Segment.Link> unread = new ArrayDeque<>(read(object).links);
    try {
      for (; !unread.isEmpty(); unread.remove()) {
        var unused = readBatches(object, unread.element());
      }
    } catch (IOException damaged) {
      // Nothing after the damage can be read either.
    }
    return unread.stream().mapToLong(link -> link.from().cut()).min().orElse(Long.MAX_VALUE);
  }

  private static List<byte[]> readBatches(InputStream in, Segment.Link link) throws IOException {
    List<byte[]> batches = new ArrayList<>();
    for (long number = link.from().batch(); number < link.to().batch(); number++) {
      batches.add(readPiece(in));
    }
    return batches;
  }

  private static byte[] readPiece(InputStream in) throws IOException {
    int length = new DataInputStream(in).readInt();
    byte[] bytes = in.readNBytes(Math.max(0, length));
    if (bytes.length != length) {
      throw new EOFException("An object of the archive ends early");
    }
    return bytes;
  }
}
