package dev.skald.node.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.skald.core.log.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log's folder. It bypasses the page cache where the file system allows, which saves CPU and
 * leaves the cache to the stores. Threads that use it must not be interrupted.
 */
final class FileDisk implements Disk {
  private static final int BLOCK = 4096;
  private static final int CHUNK = 256 << 10;
  private static final @Nullable OpenOption DIRECT = findDirectOption();

  private final Path folder;
  private final @Nullable Reserve reserve;
  private final ByteBuffer zeros = allocate(CHUNK);

  @SuppressWarnings("ThreadLocalUsage") // The log's threads end with this disk.
  private final ThreadLocal<ByteBuffer> readBuffer = ThreadLocal.withInitial(() -> allocate(CHUNK));

  FileDisk(Path folder) {
    this(folder, null);
  }

  FileDisk(Path folder, @Nullable Reserve reserve) {
    this.folder = folder;
    this.reserve = reserve;
  }

  @Override
  public int blockSize() {
    return BLOCK;
  }

  @Override
  public List<String> list() throws IOException {
    return Folders.names(folder);
  }

  @Override
  public File open(String name) throws IOException {
    Path path = folder.resolve(name);
    FileChannel direct = openDirect(path);
    return direct != null
        ? new OpenFile(direct, false)
        : new OpenFile(FileChannel.open(path, CREATE, READ, WRITE), true);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Folders.move(folder.resolve(from), folder.resolve(to));
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(folder.resolve(name));
    Folders.sync(folder);
  }

  @Override
  public long freeBytes() {
    return folder.toFile().getUsableSpace();
  }

  @Override
  public ByteBuffer allocate(int capacity) {
    return ByteBuffer.allocateDirect(capacity + BLOCK).alignedSlice(BLOCK).slice(0, capacity);
  }

  /** Gives null if the platform or the file system can't do direct I/O in our blocks. */
  private @Nullable FileChannel openDirect(Path path) {
    try {
      boolean fits = DIRECT != null && BLOCK % Files.getFileStore(folder).getBlockSize() == 0;
      return fits ? FileChannel.open(path, CREATE, READ, WRITE, DIRECT) : null;
    } catch (IOException | UnsupportedOperationException e) {
      return null;
    }
  }

  /** The option is in an optional module of the JDK. */
  private static @Nullable OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      return null;
    }
  }

  private final class OpenFile implements File {
    private final FileChannel channel;
    private final boolean cached;

    OpenFile(FileChannel channel, boolean cached) {
      this.channel = channel;
      this.cached = cached;
    }

    @Override
    public boolean cached() {
      return cached;
    }

    @Override
    public void write(long offset, ByteBuffer bytes) throws IOException {
      if (reserve != null) {
        reserve.requireNotLent();
      }
      for (long at = offset; bytes.hasRemaining(); ) {
        at += channel.write(bytes, at);
      }
    }

    @Override
    public byte[] read(long offset, int length) throws IOException {
      byte[] bytes = new byte[length];
      ByteBuffer buffer = readBuffer.get();
      for (int done = 0; done < length; ) {
        int skip = (int) ((offset + done) % BLOCK);
        int wanted = Math.min(CHUNK, Math.ceilDiv(skip + length - done, BLOCK) * BLOCK);
        int got = channel.read(buffer.clear().limit(wanted), offset + done - skip) - skip;
        if (got <= 0) {
          return Arrays.copyOf(bytes, done);
        }
        int taken = Math.min(got, length - done);
        buffer.get(skip, bytes, done, taken);
        done += taken;
      }
      return bytes;
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void fill(long size) throws IOException {
      // Small writes, so that a commit never queues behind a large one.
      for (long at = channel.size() / BLOCK * BLOCK; at < size; at += CHUNK) {
        write(at, zeros.slice(0, (int) Math.min(CHUNK, size - at)));
      }
    }

    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public void close() {
      try {
        channel.close();
      } catch (IOException ignored) {
        // All that matters in the file has been synced.
      }
    }
  }
}
