package dev.skald.core.usercode;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Context;
import dev.skald.core.context.LoneShard;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowCodeTest {
  private static final CodeName CODE = new CodeName("type", "handler");
  private static final long SLOW = 100_000_000;
  private static final long QUICK = 10_000;

  private final SlowCode slowCode = new SlowCode();

  @Test
  void pausesOfTheProcessDoNotMakeABusyHandlerSlow() {
    for (int run = 0; run < 10_000; run++) {
      slowCode.ran(CODE, key(0), run % 100 == 0 ? SLOW : QUICK);
      assertThat(slowCode.isSlow(CODE, key(0))).isFalse();
    }
  }

  @Test
  void aHandlerIsSuspectUntilItProvesSlowOrHasOnceBeenQuick() {
    assertThat(slowCode.isSuspect(CODE, key(0))).isFalse();
    slowCode.ran(CODE, key(0), SLOW);
    assertThat(slowCode.isSuspect(CODE, key(0))).isTrue();
    slowCode.ran(CODE, key(0), SLOW);
    assertThat(slowCode.isSuspect(CODE, key(0))).isFalse();

    slowCode.ran(CODE, key(0), QUICK);
    assertThat(slowCode.isSuspect(CODE, key(0))).isFalse();
    for (int run = 0; run < 100; run++) {
      slowCode.ran(CODE, key(0), QUICK);
    }
    slowCode.ran(CODE, key(0), SLOW);
    assertThat(slowCode.isSuspect(CODE, key(0))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 30, false", "20, 0, true", "20, 30, true"})
  void codeIsJudgedByItsOwnTimeOnCrowdedCores(long running, long waiting, boolean slow)
      throws Exception {
    LoneShard shard = new LoneShard(Topology.even(1, 2).shardOf(0));
    Context context = shard.newContext();
    for (int run = 0; run < 10; run++) {
      context.user.run(
          key(0),
          CODE,
          new byte[0],
          () -> {
            shard.spend(running, waiting);
            return "done";
          });
    }
    assertThat(context.slowCode.isSlow(CODE, key(0))).isEqualTo(slow);
  }

  @Test
  void rareKeysThatHangNeverAddUpToAPause() {
    for (int bad = 1; bad <= 50; bad++) {
      slowCode.hung(CODE, key(bad));
      assertThat(slowCode.hangsTooOften(CODE)).isFalse();
      for (int run = 0; run < 5000; run++) {
        slowCode.ran(CODE, key(0), QUICK);
      }
    }
  }

  @Test
  void codeThatReturnsLateIsRetriedOnceInALongWhile() {
    assertThat(slowCode.takeLateRetry(key(1), 0)).isTrue();
    assertThat(slowCode.takeLateRetry(key(1), 60_000)).isFalse();
    assertThat(slowCode.takeLateRetry(key(2), 60_000)).isTrue();
    assertThat(slowCode.takeLateRetry(key(1), 3_600_000)).isTrue();
  }

  private static Address key(int number) {
    return new Address("type", "k" + number);
  }
}
