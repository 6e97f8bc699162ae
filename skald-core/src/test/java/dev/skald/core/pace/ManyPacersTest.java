package dev.skald.core.pace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What the pacers of more nodes than a simulated cluster can have send together, one shard each.
 */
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
    "1800, 500, 1500, 1.5",
    "600, 25000, 1500, 1.5"
  })
  void theCeilingHoldsAfterEveryLeaderIsReplaced(int nodes, int rate, int gap, double ceiling) {
    for (int node = 0; node < nodes; node++) {
      runNode(node, (double) rate / nodes, 1.0 / nodes, gap);
    }
    assertThat(Arrays.stream(sent).max().orElseThrow())
        .as("%s", Arrays.toString(sent))
        .isBetween(rate, (int) (ceiling * rate));
  }

  private void runNode(int node, double rate, double share, int gap) {
    Pacer pacer = new Pacer(new ServicePaces(node).of("", 0), Pacer.State.NONE, 0, share, 0);
    double nextCall = random.nextExponential() * 1000 / rate;
    for (long now = 0; now <= CALM_MILLIS; now += 1000) {
      for (; nextCall <= now; nextCall += random.nextExponential() * 1000 / rate) {
        pacer.arrived(0, now);
      }
      pacer.tick(0, 0, false, new Backlog(0, 0, false, true), now);
    }
    long back = (long) CALM_MILLIS + gap;
    pacer =
        new Pacer(
            new ServicePaces(node).of("", back), pacer.state(0, CALM_MILLIS), gap, share, back);
    int fresh = 0;
    int held = 0;
    for (long now = back; now < back + 1000L * sent.length; now += TICK_MILLIS) {
      for (; nextCall <= now; nextCall += random.nextExponential() * 1000 / rate) {
        pacer.arrived(0, now);
        if (pacer.overflows(fresh + 1)) {
          held++;
        } else {
          fresh++;
        }
      }
      for (; fresh > 0 && pacer.hasRoomForNew(now); fresh--) {
        send(pacer, now, back);
      }
      for (; held > 0 && pacer.hasRoomForHeld(now); held--) {
        send(pacer, now, back);
      }
      pacer.tick(0, 0, false, new Backlog(0, 0, held > 0, true), now);
    }
    assertThat(fresh + held).isZero();
  }

  private void send(Pacer pacer, long now, long back) {
    pacer.marked(now);
    pacer.launched(now, now);
    sent[(int) ((now - back) / 1000)]++;
  }
}
