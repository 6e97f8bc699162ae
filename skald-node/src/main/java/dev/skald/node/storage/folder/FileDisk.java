package dev.skald.node.storage.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.skald.core.log.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log's folder. It bypasses the page cache where the file system allows, which saves CPU and
 * leaves the cache to the stores. Only finished segments are read through it, since the replicas
 * that bring a peer up to date all read the same ones. Threads that use it must not be interrupted.
 *
 * <p>An open file is locked, and its sync fails once it has lost its name. So nothing is
 * acknowledged that the next process would not find.
 */
public final class FileDisk implements Disk {
  private static final int BLOCK = 4096;
  private static final int CHUNK = 256 << 10;
  private static final @Nullable OpenOption DIRECT = findDirectOption();

  private final Path folder;
  private final @Nullable Reserve reserve;
  private final ByteBuffer zeros = allocate(CHUNK);

  @SuppressWarnings("ThreadLocalUsage") // The log's threads end with this disk.
  private final ThreadLocal<ByteBuffer> readBuffer = ThreadLocal.withInitial(() -> allocate(CHUNK));

  public FileDisk(Path folder) {
    this(folder, null);
  }

  public FileDisk(Path folder, @Nullable Reserve reserve) {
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
    FileChannel channel = direct != null ? direct : FileChannel.open(path, CREATE, READ, WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new IOException(path + " is in use by another process");
      }
      return new OpenFile(path, channel, direct == null);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /** Whether another process has a file of the folder open. This one must have none. */
  static boolean isInUse(Path folder) throws IOException {
    for (String name : Folders.exists(folder) ? Folders.names(folder) : List.<String>of()) {
      if (isLocked(folder.resolve(name))) {
        return true;
      }
    }
    return false;
  }

  /** Whether another process has locked the file. This one must not have it open. */
  static boolean isLocked(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ)) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (NoSuchFileException absent) {
      return false;
    }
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
    private final NamedFile name;
    private final FileChannel channel;
    private final boolean cached;

    /** It stays open as long as the other, since closing either would release the lock. */
    private final FileChannel throughCache;

    OpenFile(Path path, FileChannel channel, boolean cached) throws IOException {
      name = new NamedFile(path);
      this.channel = channel;
      this.cached = cached;
      throughCache = cached ? channel : FileChannel.open(path, READ);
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
    public int read(long offset, byte[] into, int length) throws IOException {
      return read(channel, offset, into, length);
    }

    @Override
    public int readFinished(long offset, byte[] into, int length) throws IOException {
      return read(throughCache, offset, into, length);
    }

    private int read(FileChannel source, long offset, byte[] into, int length) throws IOException {
      ByteBuffer buffer = readBuffer.get();
      for (int done = 0; done < length; ) {
        int skip = (int) ((offset + done) % BLOCK);
        int wanted = Math.min(CHUNK, Math.ceilDiv(skip + length - done, BLOCK) * BLOCK);
        int got = source.read(buffer.clear().limit(wanted), offset + done - skip) - skip;
        if (got <= 0) {
          return done;
        }
        int taken = Math.min(got, length - done);
        buffer.get(skip, into, done, taken);
        done += taken;
      }
      return length;
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
      name.check();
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
      try (throughCache) {
        channel.close();
      } catch (IOException ignored) {
        // All that matters in the file has been synced.
      }
    }
  }
}
