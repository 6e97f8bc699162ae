package dev.skald.testkit.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.log.Disk;
import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Log;
import dev.skald.core.port.Storage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * For {@code bin/fuzz}: takes bytes as damage to a log's files. Recovery reports it, or gives back
 * only entries that were written, in their places.
 */
public final class LogFuzz {
  private static final List<Integer> SHARDS = List.of(0, 1);
  private static final int LAST = 30;
  private static final int EDIT_BYTES = 8;
  private static final SimStorage.Image SOUND = write();

  private LogFuzz() {}

  public static void fuzzerTestOneInput(byte[] bytes) throws IOException {
    VirtualLoop time = new VirtualLoop();
    SimStorage disk = newDisk(time);
    disk.restore(SOUND);
    for (ByteBuffer edits = ByteBuffer.wrap(bytes); edits.remaining() >= EDIT_BYTES; ) {
      damage(disk.logDisk(), edits);
    }
    Storage storage;
    try {
      storage = disk.start(bytes.length % 2 == 0);
    } catch (DamagedException reported) {
      return;
    }
    for (int shard : SHARDS) {
      Log log = storage.openLog(shard, time.loop);
      assertThat(log.lastIndex()).isBetween(bytes.length < EDIT_BYTES ? LAST : 0L, (long) LAST);
      List<Log.Entry> held = new ArrayList<>();
      for (long index = log.firstIndex(); index <= log.lastIndex(); index++) {
        log.read(index, 0, held::addAll);
      }
      time.settle();
      held.forEach(entry -> assertThat(entry.payload()).isEqualTo(payload(shard, entry.index())));
    }
  }

  /** Flips, zeroes, misplaces, cuts short or deletes. */
  private static void damage(Disk disk, ByteBuffer edit) throws IOException {
    List<String> names = disk.list();
    int kind = edit.get() & 7;
    String name = names.get((edit.get() & 0xFF) % names.size());
    byte[] source = contents(disk, names.get((edit.get() & 0xFF) % names.size()));
    byte[] bytes = contents(disk, name);
    int at = edit.getChar() % bytes.length;
    int from = edit.getChar() % source.length;
    int amount = edit.get() & 0xFF;
    int length = Math.min(4 * amount, Math.min(bytes.length - at, source.length - from));
    switch (kind) {
      case 0 -> Arrays.fill(bytes, at, at + length, (byte) 0);
      case 1 -> System.arraycopy(source, from, bytes, at, length);
      case 2 -> bytes = Arrays.copyOf(bytes, at + 1);
      case 3 -> bytes = source;
      default -> bytes[at] = (byte) (bytes[at] ^ amount);
    }
    disk.delete(name);
    if (kind != 4 || names.size() == 1) {
      Disk.File file = disk.open(name);
      file.write(0, ByteBuffer.wrap(bytes));
      file.sync();
    }
  }

  private static byte[] contents(Disk disk, String name) throws IOException {
    return disk.open(name).read(0, Integer.MAX_VALUE);
  }

  private static SimStorage.Image write() {
    VirtualLoop time = new VirtualLoop();
    SimStorage disk = newDisk(time);
    disk.format(SHARDS);
    Storage storage = disk.start(true);
    for (int index = 2; index <= LAST; index++) {
      for (int shard : SHARDS) {
        Log.Entry entry = new Log.Entry(index, 1, 1, payload(shard, index));
        storage.openLog(shard, time.loop).append(entry, index - 1);
      }
      time.settle();
    }
    return disk.copy();
  }

  private static SimStorage newDisk(VirtualLoop time) {
    return new SimStorage(time, new SplittableRandom(1), 8192);
  }

  private static byte[] payload(int shard, long index) {
    byte[] payload = new byte[3 * ((int) index - 1)];
    new SplittableRandom(2 * index + shard).nextBytes(payload);
    return payload;
  }
}
