package dev.skald.node.thread;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TimedTaskTest {
  private static final CountDownLatch BEGAN = new CountDownLatch(1);
  private static final CountDownLatch MAY_END = new CountDownLatch(1);

  private static final class Slow {
    static final boolean WHOLE = load();

    private static boolean load() {
      BEGAN.countDown();
      return waitsOut(MAY_END);
    }
  }

  @Test
  void anOverdueTaskIsInterruptedOnlyOnceItsClassIsInitialized() throws Exception {
    CompletableFuture<Boolean> interruptedAfter = new CompletableFuture<>();
    TimedTask task =
        new TimedTask(
            () -> interruptedAfter.complete(Slow.WHOLE && !waitsOut(new CountDownLatch(1))));
    Thread.ofPlatform().daemon().start(task);
    BEGAN.await();

    task.timeOut();
    MAY_END.countDown();

    assertThat(interruptedAfter.get()).isTrue();
  }

  private static boolean waitsOut(CountDownLatch latch) {
    try {
      latch.await();
      return !Thread.interrupted();
    } catch (InterruptedException e) {
      return false;
    }
  }
}
