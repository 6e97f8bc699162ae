package dev.skald.node.outbound;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.NotSentException;
import dev.skald.node.TestLoops;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class BlockingTest {
  /** A virtual thread that waits in a class's initialiser keeps its carrier, as in native code. */
  private static final class Stuck {
    static {
      Gate.OPEN.acquireUninterruptibly();
    }

    static int pass() {
      return 1;
    }
  }

  private static final class Gate {
    static final Semaphore OPEN = new Semaphore(0);
  }

  private final TestLoops loops = new TestLoops(1).start();

  @AfterEach
  void stop() {
    loops.close();
  }

  @Test
  void stuckCallsStopNeitherVirtualThreadsNorAnotherService() throws Exception {
    int calls = Math.max(100, 2 * Runtime.getRuntime().availableProcessors());
    Blocking stuck = new Blocking("stuck", 2 * calls);
    CountDownLatch began = new CountDownLatch(calls);
    try {
      for (int i = 0; i < calls; i++) {
        run(
            stuck,
            () -> {
              began.countDown();
              return Stuck.pass();
            },
            60_000);
      }
      assertThat(began.await(30, TimeUnit.SECONDS)).isTrue();

      assertThat(CompletableFuture.supplyAsync(() -> 2, Thread::startVirtualThread).get())
          .isEqualTo(2);
      assertThat(run(new Blocking("other", 1), () -> 3, 60_000).get()).isEqualTo(3);
    } finally {
      Gate.OPEN.release();
    }
  }

  @Test
  void workIsInterruptedAtItsTimeOutAndItsThreadIsUsedAgain() throws Exception {
    Blocking one = new Blocking("one", 1);
    var endless = run(one, () -> new Semaphore(0).tryAcquire(1, TimeUnit.DAYS), 50);
    var next = run(one, () -> Thread.currentThread().isInterrupted(), 60_000);

    assertThatThrownBy(endless::get).hasCauseInstanceOf(TimeoutException.class);
    assertThat(next.get()).isFalse();
  }

  @Test
  void workThatFindsNoThreadInTimeNeverRuns() throws Exception {
    Blocking one = new Blocking("one", 1);
    Semaphore gate = new Semaphore(0);
    AtomicBoolean ran = new AtomicBoolean();
    run(one, () -> gate.tryAcquire(1, TimeUnit.DAYS), 60_000);
    var late = run(one, () -> ran.getAndSet(true), 50);

    assertThatThrownBy(late::get).hasCauseInstanceOf(NotSentException.class);
    gate.release();
    assertThat(run(one, ran::get, 60_000).get()).isFalse();
  }

  @Test
  void lanesThatHangLeaveThreadsForAnotherAndThenCatchUp() throws Exception {
    Blocking threads = new Blocking("shared", 8);
    Semaphore gate = new Semaphore(0);
    List<CompletableFuture<Boolean>> hung = new ArrayList<>();
    for (String lane : List.of("reads", "refunds")) {
      for (int i = 0; i < 20; i++) {
        Callable<Boolean> hang = () -> gate.tryAcquire(1, TimeUnit.DAYS);
        hung.add(threads.run(loops.first(), lane, hang, 60_000).toCompletableFuture());
      }
    }

    try {
      assertThat(run(threads, () -> 1, 20_000).get()).isEqualTo(1);
    } finally {
      gate.release(hung.size());
    }
    assertThat(hung).allMatch(CompletableFuture::join);
  }

  private <T> CompletableFuture<T> run(Blocking threads, Callable<T> work, long timeoutMillis) {
    return threads.run(loops.first(), "usual", work, timeoutMillis).toCompletableFuture();
  }
}
