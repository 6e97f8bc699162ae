package dev.skald.testkit.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Log;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A log that has lost synced entries says so, however the starts that noticed it ended. */
class CutLogTest {
  private static final int MOST_CHANGES = 24;

  /** What alone shows the loss. */
  enum Evidence {
    END_MARK,
    LATER_SEGMENT
  }

  private static final class Struck extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final VirtualLoop time = new VirtualLoop();

  @ParameterizedTest
  @EnumSource
  void afterPowerFailsAtAnyPointOfTwoStarts(Evidence evidence) {
    for (int first = 0; first < MOST_CHANGES; first++) {
      for (int second = 0; second < MOST_CHANGES; second++) {
        SimStorage disk = withCutLog(evidence, first * MOST_CHANGES + second);
        startAndStrike(disk, first);
        startAndStrike(disk, second);

        assertThat(start(disk).rebuilding()).as("struck at %d and %d", first, second).isTrue();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void afterAStartOnAFullDiskAndOnlyUntilItIsRebuilt(Evidence evidence) {
    SimStorage disk = withCutLog(evidence, 1);
    disk.setFull(true);
    start(disk);
    time.run(1_000_000);
    crash(disk);

    Log log = start(disk);
    assertThat(log.rebuilding()).isTrue();
    time.run(1_000_000);
    disk.setFull(false);
    log.setRebuilding(false);
    while (log.synced() < log.written()) {
      time.run(100);
    }
    crash(disk);
    assertThat(start(disk).rebuilding()).isFalse();
  }

  private SimStorage withCutLog(Evidence evidence, int seed) {
    time.dropEvents();
    SimStorage disk = new SimStorage(time, new SplittableRandom(seed), 1 << 20);
    disk.format(List.of(0));
    for (int index = 2; index <= 3; index++) {
      start(disk).append(new Log.Entry(index, 1, 1, new byte[8]), index - 1);
      time.settle();
      crash(disk);
    }
    MemoryDisk files = disk.logDisk();
    List<String> segments = files.list().stream().filter(name -> name.endsWith(".log")).toList();
    switch (evidence) {
      case END_MARK -> segments.subList(2, segments.size()).forEach(files::delete);
      case LATER_SEGMENT -> List.of("end", segments.get(1)).forEach(files::delete);
    }
    return disk;
  }

  private void startAndStrike(SimStorage disk, int changes) {
    int[] left = {changes};
    disk.logDisk().beforeChange =
        () -> {
          if (left[0]-- == 0) {
            throw new Struck();
          }
        };
    try {
      start(disk);
      time.settle();
    } catch (Struck expected) {
      // The process died between two changes to the disk.
    }
    disk.logDisk().beforeChange = () -> {};
    crash(disk);
  }

  private Log start(SimStorage disk) {
    return disk.start(false).openLog(0, time.loop);
  }

  private void crash(SimStorage disk) {
    time.dropEvents();
    disk.powerLoss();
  }
}
