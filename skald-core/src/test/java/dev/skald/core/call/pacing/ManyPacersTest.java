package dev.skald.core.call.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the pacers of more shards than a simulated cluster can have send together. */
class ManyPacersTest {
  private static final int CALM_MILLIS = 300_000;
  private static final int TICK_MILLIS = 20;

  private final Random random = new Random(1);
  private final int[] sent = new int[120];

  @ParameterizedTest
  @CsvSource({
    "96, 60, 6000, 2",
    "1800, 2000, 6000, 2",
    "1800, 200, 6000, 2",
    "1800, 500, 1500, 1.5"
  })
  void theCeilingHoldsAfterEveryLeaderIsReplaced(int shards, int rate, int gap, double ceiling) {
    for (int shard = 0; shard < shards; shard++) {
      runShard((double) rate / shards, 1.0 / shards, (double) shard / shards, gap);
    }
    assertThat(Arrays.stream(sent).max().orElseThrow())
        .as("%s", Arrays.toString(sent))
        .isBetween(rate, (int) (ceiling * rate));
  }

  private void runShard(double rate, double share, double phase, int gap) {
    Pacer pacer = new Pacer(Pacer.State.NONE, 0, share, phase, false, 0);
    double nextCall = random.nextExponential() * 1000 / rate;
    for (long now = 0; now <= CALM_MILLIS; now += 1000) {
      for (; nextCall <= now; nextCall += random.nextExponential() * 1000 / rate) {
        pacer.arrived(0, now);
      }
      pacer.tick(false, now);
    }
    long back = (long) CALM_MILLIS + gap;
    pacer = new Pacer(pacer.state(CALM_MILLIS), gap, share, phase, false, back);
    int waiting = 0;
    for (long now = back; now < back + 1000L * sent.length; now += TICK_MILLIS) {
      for (; nextCall <= now; nextCall += random.nextExponential() * 1000 / rate) {
        pacer.arrived(0, now);
        waiting++;
      }
      pacer.tick(waiting > 0, now);
      for (; waiting > 0 && pacer.hasRoomForNew(); waiting--) {
        pacer.ceiling.marked(now);
        pacer.ceiling.launched(now, now);
        sent[(int) ((now - back) / 1000)]++;
      }
    }
    assertThat(waiting).isZero();
  }
}
