package dev.skald.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.TestLoops;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ThreadLoanTest {
  private final TestLoops loops = new TestLoops(1);
  private final Reactor loop = loops.first();
  private final Watchdog watchdog = new Watchdog(loops.all, Duration.ofMillis(200));

  @BeforeEach
  void start() {
    loop.lendThread();
    loop.start(
        new Reactor.Job() {
          @Override
          public boolean work() {
            return false;
          }

          @Override
          public void flush() {}

          @Override
          public Runnable abandonTurn() {
            throw new AssertionError("no turn was under way");
          }
        });
  }

  @AfterEach
  void stop() {
    loops.close();
    watchdog.close();
  }

  @Test
  void onlyALoopsOwnThreadCanBeBorrowed() {
    assertThat(LoopThread.borrow(() -> {})).isFalse();
  }

  @Test
  void aLoopGoesOnWhileAStepIsStuckAndThenHearsOfItsEnd() throws InterruptedException {
    Semaphore disk = new Semaphore(0);
    CompletableFuture<Thread> borrowed = new CompletableFuture<>();
    CompletableFuture<Thread> told = new CompletableFuture<>();
    borrow(
        () -> {
          borrowed.complete(Thread.currentThread());
          disk.acquireUninterruptibly();
          LoopThread.borrow(() -> loop.execute(() -> told.complete(Thread.currentThread())));
        });
    Thread stuck = borrowed.join();
    Thread successor = CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
    assertThat(successor).isNotSameAs(stuck);

    disk.release();
    assertThat(told.join()).isSameAs(successor);
    stuck.join();
    assertThat(loop.isTerminated()).isFalse();
    assertThat(loop.abandonedThreads()).isZero();
  }

  @Test
  void noInterruptReachesAStep() {
    CompletableFuture<Boolean> interrupted = new CompletableFuture<>();
    borrow(
        () -> {
          Thread thread = Thread.currentThread();
          CompletableFuture.runAsync(thread::interrupt).join();
          interrupted.complete(thread.isInterrupted());
        });
    assertThat(interrupted.join()).isFalse();
  }

  /** It leaves the thread interrupted, as a handler may. A loop that has just begun may be busy. */
  private void borrow(Runnable step) {
    loop.execute(
        () -> {
          if (LoopThread.borrow(step)) {
            Thread.currentThread().interrupt();
          } else {
            var unused = loop.after(50, () -> borrow(step));
          }
        });
  }
}
