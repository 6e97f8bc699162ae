package dev.skald.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.util.concurrent.Phaser;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NativeHeapTrimmerTest {
  private static final int BLOCK = 8 << 10;

  @Test
  void freedBlocksBetweenLiveOnesAreGivenBackNearTheLimit() {
    long[] blocks = new long[32 << 10];
    for (int i = 0; i < blocks.length; i++) {
      blocks[i] = Native.malloc(BLOCK);
      new Pointer(blocks[i]).setMemory(0, BLOCK, (byte) 1);
    }
    for (int i = 0; i < blocks.length; i++) {
      if (i % 64 != 0) {
        Native.free(blocks[i]);
      }
    }
    long before = NativeHeapTrimmer.residentBytes();
    new NativeHeapTrimmer(before).run();
    assertThat(before - NativeHeapTrimmer.residentBytes()).isGreaterThan(128 << 20);
    for (int i = 0; i < blocks.length; i += 64) {
      Native.free(blocks[i]);
    }
  }

  @Test
  void threadsKeepNoneOfTheLargeBlocksThatTheyHaveFreed() throws InterruptedException {
    new NativeHeapTrimmer(Long.MAX_VALUE).run();
    useLargeBlock();
    long before = NativeHeapTrimmer.residentBytes();
    Phaser allAlive = new Phaser(16);
    Runnable work =
        () -> {
          useLargeBlock();
          allAlive.arriveAndAwaitAdvance();
        };
    for (Thread thread :
        Stream.generate(() -> Thread.ofPlatform().start(work)).limit(16).toList()) {
      thread.join();
    }
    assertThat(NativeHeapTrimmer.residentBytes() - before).isLessThan(128 << 20);
  }

  private static void useLargeBlock() {
    long block = Native.malloc(24 << 20);
    new Pointer(block).setMemory(0, 24 << 20, (byte) 1);
    Native.free(block);
  }

  @Test
  void itTrimsOnlyNearTheLimitAndOnlyAfterGrowth() {
    long[] resident = {5000};
    int[] trims = {0};
    Runnable trimmer = new NativeHeapTrimmer(6400, () -> resident[0], () -> trims[0]++);
    for (long[] step : new long[][] {{5000, 0}, {6000, 1}, {6050, 1}, {6200, 2}}) {
      resident[0] = step[0];
      trimmer.run();
      assertThat(trims[0]).isEqualTo(step[1]);
    }
  }
}
