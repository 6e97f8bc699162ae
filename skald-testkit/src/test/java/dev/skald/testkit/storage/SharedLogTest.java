package dev.skald.testkit.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.log.Disk;
import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Log;
import dev.skald.core.port.Storage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedLogTest {
  private static final int RETAINED = 16 << 10;

  private final VirtualLoop time = new VirtualLoop();
  private final SimStorage disk = new SimStorage(time, new SplittableRandom(1), RETAINED);
  private Log busy;
  private Log idle;

  @BeforeEach
  void format() {
    disk.format(List.of(0, 1));
    start(true);
  }

  @Test
  void aFormattedLogHasItsFirstEntryAndALostOneHasNothing() {
    assertThat(List.of(busy.term(), busy.vote())).containsExactly(1, Log.NO_VOTE);
    assertThat(List.of(busy.firstIndex(), busy.lastIndex())).containsExactly(1L, 1L);
    disk.wipe();
    start(false);
    assertThat(List.of(busy.term(), busy.vote())).containsExactly(0, Log.NO_VOTE);
    assertThat(List.of(busy.firstIndex(), busy.lastIndex())).containsExactly(1L, 0L);
  }

  @Test
  void newSegmentsAreZeroedOnlyWhileFramesAreSmall() {
    appendFrames(200, 200 << 10);
    long before = disk.logDisk().zeroedBytes;
    appendFrames(50, 200 << 10);
    assertThat(disk.logDisk().zeroedBytes).isPositive().isEqualTo(before);

    appendFrames(300, 100);
    assertThat(disk.logDisk().zeroedBytes).isGreaterThan(before);
    long last = busy.lastIndex();
    disk.powerLoss();
    start(true);
    assertThat(busy.lastIndex()).isEqualTo(last);
  }

  private void appendFrames(int count, int bytes) {
    for (int i = 0; i < count; i++) {
      busy.append(new Log.Entry(busy.lastIndex() + 1, 1, 1, new byte[bytes]), 0);
      time.settle();
    }
  }

  @Test
  void oneSyncWakesALoopOnce() {
    append(busy, 1);
    time.wakeUps = 0;
    for (int index = 3; index < 6; index++) {
      busy.append(new Log.Entry(index, 1, 1, new byte[10]), 0);
      idle.saveTerm(index, 0);
    }
    time.settle();
    assertThat(time.wakeUps).isOne();
    assertThat(busy.synced()).isEqualTo(busy.written());
    assertThat(idle.synced()).isEqualTo(idle.written());
  }

  @Test
  void anIdleShardIsAskedToCheckpointAndKeepsItsVoteThroughTrimming() {
    idle.saveTerm(7, 2);
    idle.append(new Log.Entry(2, 1, 1, new byte[0]), 2);
    appendAndRelease(200, Long.MAX_VALUE);
    assertThat(busy.firstIndex()).isOne();
    assertThat(idle.wantsCheckpoint()).isTrue();
    assertThat(busy.wantsCheckpoint()).isFalse();

    idle.trim(2, 2);
    time.settle();
    assertThat(idle.wantsCheckpoint()).isFalse();
    assertThat(busy.firstIndex()).isGreaterThan(100);
    disk.powerLoss();
    start(true);
    assertThat(List.of(idle.term(), idle.vote())).containsExactly(7, 2);
    assertThat(List.of(idle.firstIndex(), idle.lastIndex())).containsExactly(3L, 2L);
  }

  @Test
  void entriesThatCantBeCheckpointedAreKeptWithoutTheRestOfTheLog() throws IOException {
    idle.trim(1, 1);
    append(idle, 3);

    for (int round = 0; round < 5; round++) {
      appendAndRelease(200, Long.MAX_VALUE);
      assertThat(bytesOnDisk()).isLessThan(2 * RETAINED);
      assertThat(idle.synced()).isEqualTo(idle.written());
      assertThat(read(idle, 2)).extracting(Log.Entry::index).containsExactly(2L, 3L, 4L);
      disk.powerLoss();
      start(true);
      assertThat(read(idle, 2)).extracting(Log.Entry::index).containsExactly(2L, 3L, 4L);
    }
  }

  @Test
  void aStoreThatCantBeWrittenKeepsItsEntriesWithoutTheRestOfTheLog() throws IOException {
    idle.trim(1, 1);
    for (int index = 2; index <= 4; index++) {
      idle.append(new Log.Entry(index, 1, 1, new byte[200]), index - 1);
    }

    for (int round = 0; round < 5; round++) {
      idle.setStoreStuck(true);
      appendAndRelease(200, Long.MAX_VALUE);
      assertThat(bytesOnDisk()).isLessThan(2 * RETAINED);
      disk.powerLoss();
      start(true);
      assertThat(read(idle, 2)).extracting(Log.Entry::index).containsExactly(2L, 3L, 4L);
    }
  }

  @Test
  void evenIfItLacksVeryMany() throws IOException {
    idle.trim(1, 1);
    idle.setStoreStuck(true);
    for (int index = 2; index <= 35; index++) {
      idle.append(new Log.Entry(index, 1, 1, new byte[1 << 20]), index - 1);
      time.settle();
    }
    for (int i = 0; i < 110; i++) {
      busy.append(new Log.Entry(busy.lastIndex() + 1, 1, 1, new byte[1 << 20]), 0);
      time.settle();
      busy.trim(busy.lastIndex(), Long.MAX_VALUE);
    }
    time.settle();

    assertThat(bytesOnDisk()).isLessThan(140 << 20);
    disk.powerLoss();
    start(true);
    assertThat(read(idle, 2)).hasSize(34);
  }

  @Test
  void wantedEntriesGetALargerAllowanceThatIsStillBounded() throws IOException {
    idle.trim(1, 1);
    appendAndRelease(1000, Long.MAX_VALUE);
    long usual = busy.lastIndex() - busy.firstIndex();
    assertThat(bytesOnDisk()).isLessThan(2 * RETAINED);
    appendAndRelease(1000, 0);
    assertThat(busy.lastIndex() - busy.firstIndex()).isBetween(3 * usual, 6 * usual);
    assertThat(bytesOnDisk()).isLessThan(5 * RETAINED);
    start(true);
    assertThat(read(busy, busy.firstIndex())).hasSizeGreaterThan((int) (3 * usual));
  }

  @Test
  void allThatAnOutrunPeerWantsIsKeptUntilItIsLevel() throws IOException {
    idle.trim(1, 1);
    busy.setPeerOutrun(true);
    appendAndRelease(1000, 0);
    assertThat(busy.firstIndex()).isOne();

    busy.setPeerOutrun(false);
    appendAndRelease(100, Long.MAX_VALUE);
    assertThat(bytesOnDisk()).isLessThan(2 * RETAINED);
  }

  @Test
  void erasureWaitsForAnOutrunPeerAndNoLonger() {
    idle.trim(1, 1);
    busy.setPeerOutrun(true);
    appendAndRelease(10, 0);
    eraseThrice();
    assertThat(busy.firstIndex()).isOne();

    busy.setPeerOutrun(false);
    eraseThrice();
    assertThat(busy.firstIndex()).isGreaterThan(10);
  }

  private void eraseThrice() {
    for (int pass = 0; pass < 3; pass++) {
      disk.eraseLog();
      time.settle();
    }
  }

  @Test
  void aFullDiskStallsWritesUntilThereIsRoom() {
    append(busy, 3);
    disk.setFull(true);
    long before = busy.synced();
    append(busy, 50);
    assertThat(busy.synced()).isEqualTo(before);
    assertThat(busy.trouble()).contains("the simulated disk is full");
    disk.setFull(false);
    time.settle();
    assertThat(busy.trouble()).isNull();
    disk.powerLoss();
    start(true);
    assertThat(read(busy, 1)).hasSize(54);
  }

  @Test
  void whatARestartReadsFromTheCacheAfterAFailedSyncIsMadeDurable() {
    disk.logDisk().cached = true;
    append(busy, 1);
    busy.append(new Log.Entry(3, 1, 1, new byte[10]), 0);
    int[] changes = {0};
    disk.logDisk().beforeChange = () -> disk.setFull(++changes[0] > 1); // The write, then its sync.
    time.settle();
    assertThat(busy.trouble()).contains("the simulated disk is full");
    disk.logDisk().beforeChange = () -> {};
    disk.setFull(false);

    start(true);
    assertThat(busy.lastIndex()).isEqualTo(3);
    disk.powerLoss();
    start(true);

    assertThat(busy.lastIndex()).isEqualTo(3);
  }

  @Test
  void damageStopsTheOnlyCopyAndShortensAnyOther() throws IOException {
    append(busy, 40);
    disk.crash();
    Disk.File file = disk.logDisk().open("000000000004.log");
    file.write(512, ByteBuffer.allocate(64).put(0, (byte) 1));
    List<String> names = disk.logDisk().list();
    assertThatThrownBy(() -> disk.start(true)).isInstanceOf(DamagedException.class);
    assertThat(disk.logDisk().list()).isEqualTo(names);

    start(false);
    assertThat(busy.lastIndex()).isBetween(2L, 20L);
    assertThat(read(busy, 1)).hasSize((int) busy.lastIndex());
    append(busy, 1);
    long last = busy.lastIndex();
    start(true);
    assertThat(busy.lastIndex()).isEqualTo(last);
  }

  @Test
  void noFlippedBitSilentlyShortensAQuietLog() {
    append(busy, 12);
    SimStorage.Image sound = disk.copy();
    int refused = 0;
    for (int flips = 0; flips < 2000; flips++) {
      disk.restore(sound);
      disk.damageLog();
      try {
        start(true);
        assertThat(read(busy, 1)).hasSize(13);
      } catch (DamagedException expected) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(500);
  }

  @Test
  void noFlippedBitSilentlyLosesRelocatedEntriesWheneverTheProcessEnds() {
    busy.trim(1, 1);
    idle.trim(1, 1);
    append(idle, 3);

    for (SimStorage.Image afterOneCrash : imagesDuringErasure()) {
      assertThatNoFlipSilentlyLosesEntries(afterOneCrash);
      disk.restore(afterOneCrash);
      start(true);
      busy.trim(1, 1);
      idle.trim(1, 1);
      imagesDuringErasure().forEach(this::assertThatNoFlipSilentlyLosesEntries);
    }
  }

  /** The disk before each change that erasure makes to it. */
  private List<SimStorage.Image> imagesDuringErasure() {
    List<SimStorage.Image> images = new ArrayList<>();
    disk.logDisk().beforeChange = () -> images.add(disk.copy());
    eraseThrice();
    assertThat(disk.logDisk().list()).doesNotContain("000000000002.log");
    return images;
  }

  private void assertThatNoFlipSilentlyLosesEntries(SimStorage.Image image) {
    for (int flips = 0; flips < 10; flips++) {
      disk.restore(image);
      disk.damageLog();
      start(false);
      if (!idle.rebuilding() && idle.term() > 0) { // Either shows the loss to its replica.
        assertThat(read(idle, 2)).extracting(Log.Entry::index).containsExactly(2L, 3L, 4L);
      }
    }
  }

  private void start(boolean onlyCopy) {
    Storage storage = disk.start(onlyCopy);
    busy = storage.openLog(0, time.loop);
    idle = storage.openLog(1, time.loop);
  }

  private void append(Log log, int entries) {
    for (int i = 0; i < entries; i++) {
      log.append(new Log.Entry(log.lastIndex() + 1, 1, 1, new byte[200]), 0);
      time.settle();
    }
  }

  private void appendAndRelease(int entries, long wanted) {
    for (int i = 0; i < entries; i++) {
      append(busy, 1);
      busy.trim(busy.lastIndex(), wanted);
    }
    time.settle();
  }

  private List<Log.Entry> read(Log log, long from) {
    List<Log.Entry> entries = new ArrayList<>();
    log.read(from, Integer.MAX_VALUE, entries::addAll);
    time.settle();
    return entries;
  }

  private long bytesOnDisk() throws IOException {
    long bytes = 0;
    for (String name : disk.logDisk().list()) {
      bytes += name.endsWith(".log") ? disk.logDisk().open(name).size() : 0;
    }
    return bytes;
  }
}
