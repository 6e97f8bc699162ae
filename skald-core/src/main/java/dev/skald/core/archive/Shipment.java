package dev.skald.core.archive;

import dev.skald.core.backup.Segment;
import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The head of one object of the archive, which has the segments that one node had ready. It comes
 * first, so that a restore can be planned from a few kilobytes of each object. The batches follow,
 * each after its length.
 */
public record Shipment(int format, Program program, List<Segment.Link> links) {
  /**
   * Hashes of what the node ran.
   *
   * @param settings those that a restored cluster inherits, or 0 in format 6
   */
  public record Program(long build, long settings) {}

  private static final Pattern NAME =
      Pattern.compile("([0-9]{15})-([0-9]{15})-([0-9a-f]{4})[0-9a-f]{12}");

  /** A salt begins with one of so many numbers, which is its object's source. */
  public static final int SOURCES = 1 << 16;

  /** A shipper keeps to one source, though 0.6.0 drew one for each object. */
  public static long saltOf(int source, long random) {
    return (long) source << 48 | random >>> 16;
  }

  /** 0 if the name is not that of an object. */
  public static int sourceOf(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.lookingAt() ? Integer.parseInt(parts.group(3), 16) : 0;
  }

  /** 0 if the name is not that of an object. */
  public static long lastCutOf(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches() ? Long.parseLong(parts.group(1)) : 0;
  }

  /** The earliest cut that an object's segments follow, or the greatest number for another name. */
  public static long firstCutOf(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches() ? Long.parseLong(parts.group(2)) : Long.MAX_VALUE;
  }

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

  public static Shipment of(int format, Program program, List<Segment> segments) {
    return new Shipment(format, program, segments.stream().map(Segment::link).toList());
  }

  /** Writes what {@link #read} reads. */
  public void writeTo(DataOutputStream out) throws IOException {
    Output head = new Output(256).u8(format).i64(program.build);
    head.fields(Fields.NONE.with(Field.SHIPPED_SETTINGS, program.settings)).varint(links.size());
    links.forEach(link -> link.writeTo(head));
    writePiece(head.toBytes(), out);
  }

  public static void write(int format, Program program, List<Segment> segments, OutputStream to)
      throws IOException {
    DataOutputStream out = new DataOutputStream(to);
    of(format, program, segments).writeTo(out);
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
      Program program = new Program(head.i64(), head.fields().number(Field.SHIPPED_SETTINGS));
      return new Shipment(format, program, head.list(Segment.Link::read));
    } catch (MalformedException notOurs) {
      throw new IOException("An object of the archive can't be read", notOurs);
    }
  }

  /** Reads the next segment of an object, which has that link. */
  public static List<byte[]> readBatches(InputStream in, Segment.Link link) throws IOException {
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
