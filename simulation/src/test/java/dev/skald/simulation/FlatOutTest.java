package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.frame.Frames;
import dev.skald.testkit.cluster.Costs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a checkout sends at full load must stay bounded as the cluster grows. */
class FlatOutTest {
  /** Loops fill up at a quarter of the rate, while writes can take as much of their time. */
  private static final Costs SLOW_CORE = new Costs(72, 120, FlatOut.COSTS.write(), 24);

  /** The largest has fewer checkouts, which settle sooner and still need more than its budget. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # nodes, under way, settling ms, measured ms; a checkout's writes, frames, bytes
          12,  130, 500, 500, 3.2,  6, 3300
          100, 130, 350, 250, 6.5, 23, 4800
          600,  60, 220,  80,  20, 48, 6800
          """)
  void aCheckoutSendsAtMost(
      int nodes, int underWay, int settling, int measured, double writes, int frames, int bytes) {
    FlatOut load = new FlatOut(nodes, 1, underWay);
    load.cluster.nodes().forEach(node -> node.setCosts(SLOW_CORE));
    load.measure(settling);
    FlatOut.Sample sample = load.measure(measured);

    String all = FlatOut.HEADING + "\n" + sample.line();
    assertThat(sample.failed()).as(all).isZero();
    assertThat(sample.framesEach(Frames.Kind.RELAY) > 1).as(all).isEqualTo(nodes >= 100);
    assertThat(sample.writesEach()).as(all).isLessThan(writes);
    assertThat(sample.framesEach()).as(all).isLessThan(frames);
    assertThat(sample.bytesEach()).as(all).isLessThan(bytes);
  }
}
