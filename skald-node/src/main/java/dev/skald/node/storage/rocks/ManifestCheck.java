package dev.skald.node.storage.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Checks the framing of RocksDB's list of files before RocksDB reads it. Its own reader loops for
 * ever on some damaged record types, and takes a damaged length for the end of the list.
 *
 * <p>A record of a type that this does not know is damage only if it fails its checksum, since a
 * later RocksDB may write such records.
 */
public final class ManifestCheck {
  private static final int BLOCK = 32 << 10;

  /** Four bytes of checksum and two of length, each low first, and one of type. */
  private static final int HEADER = 7;

  /** What RocksDB adds to a checksum, after rotating it. */
  private static final int CHECKSUM_MASK = 0xa282ead8;

  private static final int UNWRITTEN = 0;
  private static final int WHOLE = 1;
  private static final int LAST_FRAGMENT = 4;

  private ManifestCheck() {}

  /** Allows the unfinished end that a crash can leave. */
  public static void requireReadable(Path folder) throws IOException {
    walk(Files.readAllBytes(in(folder)), new ArrayList<>());
  }

  public static void requireComplete(Path folder) throws IOException {
    if (!walk(Files.readAllBytes(in(folder)), new ArrayList<>())) {
      throw new DamagedFilesException("the manifest is cut short");
    }
  }

  /** The manifest in use. It is damage if there is none. */
  public static Path in(Path folder) throws IOException {
    String name = currentName(folder);
    while (!name.matches("MANIFEST-[0-9]{1,20}") || !Folders.exists(folder.resolve(name))) {
      // An open database may just have moved on to another.
      String missing = name;
      name = currentName(folder);
      if (name.equals(missing)) {
        throw new DamagedFilesException("the manifest is missing");
      }
    }
    return folder.resolve(name);
  }

  private static String currentName(Path folder) throws IOException {
    try {
      return Files.readString(folder.resolve("CURRENT"), ISO_8859_1).strip();
    } catch (NoSuchFileException e) {
      throw new DamagedFilesException("the file CURRENT is missing");
    }
  }

  static List<Integer> recordEnds(byte[] manifest) throws DamagedFilesException {
    List<Integer> ends = new ArrayList<>();
    walk(manifest, ends);
    return ends;
  }

  /** Adds where each record ends, and says whether the last one does. */
  private static boolean walk(byte[] bytes, List<Integer> ends) throws DamagedFilesException {
    boolean clean = true;
    int type = UNWRITTEN;
    for (int block = 0; block < bytes.length; block += BLOCK) {
      int end = Math.min(bytes.length, block + BLOCK);
      int at = block;
      while (end - at >= HEADER) {
        int next = at + HEADER + (bytes[at + 4] & 0xFF) + ((bytes[at + 5] & 0xFF) << 8);
        int found = bytes[at + 6] & 0xFF;
        if (found <= LAST_FRAGMENT) {
          type = found;
        } else if (next > end || !passesChecksum(bytes, at, next)) {
          throw new DamagedFilesException("the manifest has a bad record at byte " + at);
        }
        clean &= found != UNWRITTEN;
        at = next;
        if (found == WHOLE || found == LAST_FRAGMENT) {
          ends.add(at);
        }
      }
      // Only a block that others follow ends in padding.
      clean &= at == end || (at < end && end < bytes.length);
    }
    return clean && (type == WHOLE || type == LAST_FRAGMENT);
  }

  private static boolean passesChecksum(byte[] bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from + HEADER - 1, to - (from + HEADER - 1));
    int stored = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(from);
    return stored == Integer.rotateRight((int) crc.getValue(), 15) + CHECKSUM_MASK;
  }
}
