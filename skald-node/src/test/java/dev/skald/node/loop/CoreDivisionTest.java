package dev.skald.node.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.skald.core.scheduler.Load;
import dev.skald.node.TestLoops;
import dev.skald.node.thread.Affinity;
import dev.skald.node.thread.NativeThreads;
import java.util.BitSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CoreDivisionTest {
  private final TestLoops loops = new TestLoops(2).start();
  private final long[] turns = new long[2];
  private final Load[] loads = {Load.IDLE, Load.IDLE};
  private boolean rush;
  private CoreDivision division = withShardLoops(1);
  private final BitSet all = ownCores();

  @BeforeEach
  void awaitLoops() throws Exception {
    assumeTrue(all.cardinality() >= 2);
    assertThat(coresOf(0)).isEqualTo(all).isEqualTo(coresOf(1));
  }

  @AfterEach
  void stop() {
    endDivision();
    loops.close();
  }

  private CoreDivision withShardLoops(int count) {
    return new CoreDivision(
        loops.all,
        count,
        new LightLoops(2, count, loop -> turns[loop], loop -> loads[loop]),
        () -> rush);
  }

  private static BitSet ownCores() {
    return Affinity.of(NativeThreads.current());
  }

  private BitSet coresOf(int loop) throws Exception {
    return loops.all.get(loop).submit(CoreDivisionTest::ownCores).get();
  }

  @Test
  void busyLoopsShareNoCoreAndLeaveNoneUnused() throws Exception {
    division.follow(0.9);
    BitSet first = coresOf(0);
    assertThat(first.intersects(coresOf(1))).isFalse();
    first.or(coresOf(1));
    assertThat(first).isEqualTo(all).isEqualTo(ownCores());
  }

  @Test
  void quietLoopsMayRunAnywhere() throws Exception {
    division.follow(0.45);
    assertThat(coresOf(0)).isEqualTo(all);
    division.follow(0.9);
    for (int i = 0; i < CoreDivision.LULL_PERIODS; i++) {
      assertThat(coresOf(0)).isNotEqualTo(all);
      division.follow(0.1);
    }
    assertThat(coresOf(0)).isEqualTo(all).isEqualTo(coresOf(1));
  }

  @Test
  void aThreadThatALoopStartsGetsAllCoresBack() throws Exception {
    division.follow(0.9);
    try (ExecutorService pool = Executors.newSingleThreadExecutor()) {
      BitSet inherited =
          loops.first().submit(() -> pool.submit(CoreDivisionTest::ownCores).get()).get();
      assertThat(inherited).isEqualTo(coresOf(0));
      division.follow(0.9);
      assertThat(pool.submit(CoreDivisionTest::ownCores).get()).isEqualTo(all);
      assertThat(coresOf(0)).isEqualTo(inherited);
    }
  }

  @Test
  void theLogsWriterKeepsOffTheCoresOfShards() throws Exception {
    try (ExecutorService writer =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("skald-log-writer").factory())) {
      assertThat(writer.submit(CoreDivisionTest::ownCores).get()).isEqualTo(all);
      division.follow(0.9);
      division.follow(0.9);
      assertThat(writer.submit(CoreDivisionTest::ownCores).get()).isEqualTo(coresOf(1));
      endDivision();
      assertThat(writer.submit(CoreDivisionTest::ownCores).get()).isEqualTo(all);
    }
  }

  @Test
  void storesKeepOffTheCoreOfALoopThatLeadsMoreWhileAnotherKeepsUp() throws Exception {
    division = withShardLoops(2);
    try (ExecutorService store =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("skald-store").factory())) {
      assertThat(store.submit(CoreDivisionTest::ownCores).get()).isEqualTo(all);
      runTurns(110, 100);
      assertThat(store.submit(CoreDivisionTest::ownCores).get()).isEqualTo(all);
      runTurns(200, 100);
      assertThat(store.submit(CoreDivisionTest::ownCores).get()).isEqualTo(coresOf(1));
      runTurns(100, 200);
      assertThat(store.submit(CoreDivisionTest::ownCores).get()).isEqualTo(coresOf(0));

      loads[0] = new Load(1, 1);
      runTurns(100, 200);
      assertThat(store.submit(CoreDivisionTest::ownCores).get()).isEqualTo(all);
      loads[0] = Load.IDLE;
      runTurns(100, 200);
      endDivision();
      assertThat(store.submit(CoreDivisionTest::ownCores).get()).isEqualTo(all);
    }
  }

  @Test
  void theOptimisingCompilerKeepsToAFewCoresOnlyDuringAColdRush() throws Exception {
    try (ExecutorService compiler =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("C2 Compiler9").factory())) {
      assertThat(compiler.submit(CoreDivisionTest::ownCores).get()).isEqualTo(all);
      rush = true;
      division.follow(0.3);
      assertThat(compiler.submit(CoreDivisionTest::ownCores).get().cardinality())
          .isEqualTo(Math.ceilDiv(all.cardinality(), 4));
      assertThat(coresOf(0)).isEqualTo(all);
      rush = false;
      division.follow(0.3);
      assertThat(compiler.submit(CoreDivisionTest::ownCores).get()).isEqualTo(all);
    }
  }

  /** For a second. */
  private void runTurns(int first, int second) {
    for (int i = 0; i < 10; i++) {
      turns[0] += first;
      turns[1] += second;
      division.follow(0.9);
    }
  }

  private void endDivision() {
    for (int i = 0; i < CoreDivision.LULL_PERIODS; i++) {
      division.follow(0);
    }
  }

  @Test
  void loopsFollowTheirNodeToFewerCores() throws Exception {
    division.follow(0.9);
    BitSet one = new BitSet();
    one.set(all.nextSetBit(0));
    try (ExecutorService chores = Executors.newSingleThreadExecutor()) {
      chores.submit(() -> Affinity.set(NativeThreads.current(), one)).get();
      chores.submit(() -> division.follow(0.9)).get();
    }
    assertThat(coresOf(0)).isEqualTo(one).isEqualTo(coresOf(1));
  }
}
