package dev.skald.node.loop;

import static dev.skald.node.TestLoops.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.SideJob;
import dev.skald.model.catalog.Address;
import dev.skald.node.TestLoops;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SideThreadTest {
  private final TestLoops loops = new TestLoops(1).start();
  private final Reactor loop = loops.first();
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> gate = new CompletableFuture<>();
  private final List<Watchdog> watchdogs = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    watchdogs.forEach(Watchdog::close);
    gate.complete(true);
    loops.close();
  }

  @Test
  void aJobRunsBesideTheLoopAndReachesItsStateOnlyThroughTheLoop() {
    runAside(
        access -> {
          note("ran");
          access.call(() -> note("read"));
          try {
            access.call(() -> Integer.parseInt("no number"));
          } catch (NumberFormatException passedOn) {
            note("caught");
          }
        });

    eventually(
        () ->
            assertThat(events)
                .containsExactly(
                    "ran aside", "read on the loop", "caught aside", "ended on the loop"));
  }

  @Test
  void aJobThatHangsIsAbandonedAndNeverReportedAsEnded() {
    watchdogs.add(new Watchdog(loops.all, Duration.ofMillis(200)));
    runAside(access -> gate.join());
    eventually(() -> assertThat(events).containsExactly("abandoned on the loop"));
    gate.complete(true);
    runAside(access -> {});

    eventually(() -> assertThat(events).contains("ended on the loop"));
    assertThat(events).containsOnlyOnce("ended on the loop");
    assertThat(loop.abandonedThreads()).isOne();
  }

  @Test
  void aNodeThatLosesHundredsOfThreadsHalts() {
    watchdogs.add(new Watchdog(loops.all, Duration.ofMillis(20)));
    for (int i = 0; i < 257; i++) {
      runAside(access -> gate.join());
    }

    eventually(() -> assertThat(loops.failures).singleElement().asString().contains("threads"));
    loops.failures.clear();
  }

  private boolean note(String what) {
    return events.add(what + (loop.inEventLoop() ? " on the loop" : " aside"));
  }

  private void runAside(Consumer<SideJob.LoopAccess> code) {
    SideJob job =
        new SideJob() {
          @Override
          public void run(LoopAccess access) {
            code.accept(access);
          }

          @Override
          public void ended(long nanos) {
            note("ended");
          }

          @Override
          public Address abandoned() {
            note("abandoned");
            return new Address("report", "r");
          }
        };
    loop.execute(() -> loop.runAside(job, object -> {}));
  }
}
