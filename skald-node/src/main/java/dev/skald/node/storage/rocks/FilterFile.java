package dev.skald.node.storage.rocks;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.skald.model.wire.Output;
import dev.skald.node.storage.folder.Folders;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import java.util.zip.Checksum;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a store's key filters across a restart. The file is an image of them, and then the hashes
 * that each later checkpoint added. Each of those records ends with the index of its checkpoint and
 * a checksum.
 *
 * <p>While the file exists, it holds every stored key: a checkpoint extends or deletes it before
 * its own rows go in. Without it, the filters are learned from the rows. It is for the store's
 * thread, and filters are known to it by numbers.
 */
public final class FilterFile {
  public static final String NAME = "FILTERS";

  private static final Logger LOG = LoggerFactory.getLogger(FilterFile.class);

  // Kinds of record. Any change to a filter's layout or hash needs new ones.
  private static final int IMAGE = 1;
  private static final int HASHES = 2;

  private static final int BUFFER_BYTES = 64 << 10;

  /** It can be done without, so it takes none of a disk's last room. */
  private static final long LEAST_FREE_BYTES = 256 << 20;

  private interface Body {
    void writeTo(DataOutput out) throws IOException;
  }

  private final Path folder;
  private final Path path;

  /** The image's size, or 0 unless the file is known to be whole. */
  private long imageBytes;

  private long hashBytes;

  FilterFile(Path folder) {
    this.folder = folder;
    path = folder.resolve(NAME);
  }

  /**
   * Fills the empty filters of a store that has got to that index, if the file allows. Otherwise it
   * leaves them empty, and deletes the file.
   */
  void load(Map<Long, KeyFilter> filters, long index) throws IOException {
    imageBytes = 0;
    try {
      if (Folders.exists(path)) {
        read(filters, index);
        filters.values().forEach(filter -> filter.learnedUpTo(null));
      }
    } catch (IOException e) {
      LOG.info(
          "The key filters in {} are of no use, and are learned again: {}", path, e.toString());
      filters.values().forEach(KeyFilter::forget);
      delete();
    }
  }

  /** Writes an image of the filters, unless the file has one and fewer bytes of hashes. */
  void saveIfDue(Map<Long, KeyFilter> filters, long index) throws IOException {
    long bytes = bytesOf(filters);
    if (hashBytes < imageBytes || folder.toFile().getUsableSpace() < LEAST_FREE_BYTES + 2 * bytes) {
      return;
    }
    delete();
    imageBytes = bytes;
    hashBytes = 0;
    write(
        CREATE_NEW,
        index,
        out -> {
          out.write(IMAGE);
          out.writeInt(filters.size());
          for (Map.Entry<Long, KeyFilter> filter : filters.entrySet()) {
            out.writeLong(filter.getKey());
            filter.getValue().writeTo(out);
          }
        });
  }

  /** Adds a checkpoint's hashes, by filter. If it throws, the checkpoint must not go in. */
  void append(Map<Long, Output> hashes, long index) throws IOException {
    if (hashBytes >= imageBytes) {
      delete();
      return;
    }
    hashBytes += hashes.values().stream().mapToLong(Output::size).sum();
    write(
        APPEND,
        index,
        out -> {
          out.write(HASHES);
          out.writeInt(hashes.size());
          for (Map.Entry<Long, Output> added : hashes.entrySet()) {
            out.writeLong(added.getKey());
            out.writeInt(added.getValue().size() / Long.BYTES);
            out.write(added.getValue().array(), 0, added.getValue().size());
          }
        });
  }

  void delete() throws IOException {
    imageBytes = 0;
    if (Files.deleteIfExists(path)) {
      Folders.sync(folder);
    }
  }

  private void write(OpenOption how, long index, Body body) throws IOException {
    try (FileChannel channel = FileChannel.open(path, how, WRITE)) {
      Checksum checksum = new CRC32C();
      DataOutputStream out =
          new DataOutputStream(
              new CheckedOutputStream(
                  new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES),
                  checksum));
      body.writeTo(out);
      out.writeLong(index);
      out.writeInt((int) checksum.getValue());
      out.flush();
      channel.force(false);
    } catch (IOException e) {
      LOG.debug("{} can't be written, so a restart would learn the filters again", path, e);
      delete();
    }
  }

  private void read(Map<Long, KeyFilter> filters, long index) throws IOException {
    Checksum checksum = new CRC32C();
    boolean reached = false;
    hashBytes = 0;
    try (DataInputStream in =
        new DataInputStream(
            new CheckedInputStream(
                new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES), checksum))) {
      for (int kind = in.read(), due = IMAGE; kind >= 0; kind = in.read(), due = HASHES) {
        require(kind == due, "a record is of an unknown kind");
        for (int left = in.readInt(); left > 0; left--) {
          KeyFilter filter = filters.get(in.readLong());
          if (filter == null) {
            throw new IOException("one is for rows that have expired");
          } else if (kind == IMAGE) {
            filter.readFrom(in);
          } else {
            readHashes(in, filter);
          }
        }
        reached |= in.readLong() == index;
        require((int) checksum.getValue() == in.readInt(), "a record fails its checksum");
        checksum.reset();
      }
    }
    require(reached, "they lack the last checkpoint");
    imageBytes = bytesOf(filters);
  }

  private void readHashes(DataInputStream in, KeyFilter filter) throws IOException {
    byte[] hashes = new byte[BUFFER_BYTES];
    for (long left = (long) in.readInt() * Long.BYTES; left > 0; left -= hashes.length) {
      int length = (int) Math.min(left, hashes.length);
      in.readFully(hashes, 0, length);
      filter.addAll(hashes, length);
      hashBytes += length;
    }
  }

  private static long bytesOf(Map<Long, KeyFilter> filters) {
    return filters.values().stream().mapToLong(KeyFilter::bytes).sum();
  }

  private static void require(boolean condition, String otherwise) throws IOException {
    if (!condition) {
      throw new IOException(otherwise);
    }
  }
}
