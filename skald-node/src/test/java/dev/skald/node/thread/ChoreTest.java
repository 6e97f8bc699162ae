package dev.skald.node.thread;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ChoreTest {
  private final List<OutOfMemoryError> halts = new ArrayList<>();

  @Test
  void itIsRunAgainAfterAnExceptionOrAnError() throws InterruptedException {
    CountDownLatch runs = new CountDownLatch(3);
    Runnable work =
        () -> {
          runs.countDown();
          if (runs.getCount() == 2) {
            throw new IllegalStateException("the first run fails");
          }
          throw new NoClassDefFoundError("so do the others");
        };

    try (ScheduledExecutorService chores = Executors.newSingleThreadScheduledExecutor()) {
      var unused =
          chores.scheduleWithFixedDelay(new Chore(work, halts::add), 0, 1, TimeUnit.MILLISECONDS);

      assertThat(runs.await(60, TimeUnit.SECONDS)).isTrue();
    }
    assertThat(halts).isEmpty();
  }

  @Test
  void aFullHeapHaltsTheNode() {
    OutOfMemoryError exhausted = new OutOfMemoryError();

    new Chore(
            () -> {
              throw exhausted;
            },
            halts::add)
        .run();

    assertThat(halts).containsExactly(exhausted);
  }
}
