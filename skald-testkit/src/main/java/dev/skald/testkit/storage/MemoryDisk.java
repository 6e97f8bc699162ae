package dev.skald.testkit.storage;

import dev.skald.core.log.Disk;
import dev.skald.model.wire.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Files in memory that know which of their blocks are not yet durable. */
final class MemoryDisk implements Disk {
  private static final int BLOCK = 64;

  /** What a write that is not yet synced replaced. */
  private record Overwritten(int offset, byte[] before) {
    int end() {
      return offset + before.length;
    }
  }

  private final Map<String, MemoryFile> files = new TreeMap<>();
  boolean full;
  boolean unreadable;
  long zeroedBytes;

  /** Whether what a failed sync drops can still be read until the power fails, as from a cache. */
  boolean cached;

  /** Runs before each change to the disk, so that a test can strike between any two. */
  Runnable beforeChange = () -> {};

  @Override
  public int blockSize() {
    return BLOCK;
  }

  @Override
  public List<String> list() {
    return new ArrayList<>(files.keySet());
  }

  @Override
  public File open(String name) {
    return files.computeIfAbsent(name, unused -> new MemoryFile());
  }

  @Override
  public void rename(String from, String to) throws IOException {
    beforeChange.run();
    MemoryFile file = files.remove(from);
    if (file == null) {
      throw new IOException("No such file: " + from);
    }
    file.flipped = false;
    files.put(to, file);
  }

  @Override
  public void delete(String name) {
    beforeChange.run();
    files.remove(name);
  }

  @Override
  public long freeBytes() {
    return full ? 0 : 1L << 40;
  }

  @Override
  public ByteBuffer allocate(int capacity) {
    return ByteBuffer.allocate(capacity);
  }

  /** Keeps all, none or any mixture of the unsynced blocks, some of them only in part. */
  void losePower(RandomGenerator random) {
    for (MemoryFile file : files.values()) {
      for (Overwritten write : file.unsynced.reversed()) {
        int lossPercent = 50 * random.nextInt(3);
        for (int at = 0; at < write.before().length; at += BLOCK) {
          if (random.nextInt(100) < lossPercent) {
            int from = at + (random.nextInt(4) == 0 ? random.nextInt(BLOCK) : 0);
            System.arraycopy(
                write.before(), from, file.bytes, write.offset() + from, at + BLOCK - from);
          }
        }
      }
      file.unsynced.clear();
      file.revert(file.onlyCached);
    }
  }

  /** Flips one bit of some file, in a part that has been written to, but never back again. */
  void flipBit(RandomGenerator random) {
    int total = files.values().stream().mapToInt(file -> file.written).sum();
    if (total == 0) {
      return;
    }
    int at = random.nextInt(total);
    for (MemoryFile file : files.values()) {
      if (at < file.written) {
        int bit = random.nextInt(8);
        if (file.flippedBits.add(8L * at + bit)) {
          file.bytes[at] = (byte) (file.bytes[at] ^ (1 << bit));
        }
        file.flipped = true;
        return;
      }
      at -= file.written;
    }
  }

  /** Whether a bit has been flipped, in a file still in use, since {@link #forgetFlips}. */
  boolean holdsFlips() {
    return files.values().stream().anyMatch(file -> file.flipped);
  }

  void forgetFlips() {
    files.values().forEach(file -> file.flipped = false);
  }

  MemoryDisk copy() {
    MemoryDisk copy = new MemoryDisk();
    files.forEach(
        (name, file) -> {
          MemoryFile twin = copy.new MemoryFile();
          twin.bytes = Arrays.copyOf(file.bytes, file.size);
          twin.size = file.size;
          twin.written = file.written;
          twin.flipped = file.flipped;
          twin.flippedBits.addAll(file.flippedBits);
          copy.files.put(name, twin);
        });
    return copy;
  }

  private final class MemoryFile implements File {
    final List<Overwritten> unsynced = new ArrayList<>();
    final List<Overwritten> onlyCached = new ArrayList<>();
    final Set<Long> flippedBits = new HashSet<>();
    byte[] bytes = Bytes.EMPTY;
    int size;
    int written;
    boolean flipped;

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      int from = (int) offset;
      int to = from + source.remaining();
      grow(to);
      unsynced.add(new Overwritten(from, Arrays.copyOfRange(bytes, from, to)));
      source.get(bytes, from, to - from);
      written = Math.max(written, to);
    }

    @Override
    public int read(long offset, byte[] into, int length) throws IOException {
      if (unreadable) {
        throw new IOException("Input/output error");
      }
      int count = Math.clamp(size - offset, 0, length);
      System.arraycopy(bytes, (int) Math.min(offset, size), into, 0, count);
      return count;
    }

    @Override
    public void sync() throws IOException {
      beforeChange.run();
      if (full && !unsynced.isEmpty()) {
        // As on Linux, a failed sync forgets the data, and the next one reports success.
        if (cached) {
          onlyCached.addAll(unsynced);
          unsynced.clear();
        } else {
          revert(unsynced);
        }
        throw new IOException("the simulated disk is full");
      }
      unsynced.forEach(write -> onlyCached.forEach(lost -> spare(write, lost)));
      unsynced.clear();
    }

    /** What has been synced over a lost write stays when the power fails. */
    private void spare(Overwritten synced, Overwritten lost) {
      int from = Math.max(synced.offset(), lost.offset());
      int to = Math.min(synced.end(), lost.end());
      if (from < to) {
        System.arraycopy(bytes, from, lost.before(), from - lost.offset(), to - from);
      }
    }

    @Override
    public boolean cached() {
      return cached;
    }

    void revert(List<Overwritten> writes) {
      for (Overwritten write : writes.reversed()) {
        System.arraycopy(write.before(), 0, bytes, write.offset(), write.before().length);
      }
      writes.clear();
    }

    @Override
    public void fill(long wanted) throws IOException {
      int before = size;
      grow(wanted);
      zeroedBytes += size - before;
    }

    private void grow(long wanted) throws IOException {
      beforeChange.run();
      if (full) {
        throw new IOException("the simulated disk is full");
      }
      if (wanted > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max((int) wanted, 2 * bytes.length));
      }
      size = Math.max(size, (int) wanted);
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public void close() {}
  }
}
