package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testkit.cluster.Costs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a checkout sends at full load must stay bounded as the cluster grows. */
class FlatOutTest {
  /** Loops fill up at a quarter of the rate, while writes can take as much of their time. */
  private static final Costs SLOW_CORE = new Costs(72, 120, FlatOut.COSTS.write(), 24);

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # hosts, routers, under way, settling ms, measured ms; a checkout's writes, frames, bytes; links
          12,  0, 130, 500, 500, 3.2,  6, 3300, 11
          100, 5, 130, 350, 250, 2.5,  3, 5200,  5
          """)
  void aCheckoutSendsAtMost(
      int nodes,
      int routers,
      int underWay,
      int settling,
      int measured,
      double writes,
      int frames,
      int bytes,
      int links) {
    FlatOut load = new FlatOut(new Site(nodes, 1, routers, FlatOut.ROUND_TRIP_MICROS), underWay);
    load.cluster.nodes().forEach(node -> node.setCosts(SLOW_CORE));
    load.measure(settling);
    FlatOut.Sample sample = load.measure(measured);

    String all = FlatOut.HEADING + "\n" + sample.line();
    assertThat(sample.failed()).as(all).isZero();
    assertThat(sample.mostLinksOfAHost()).as(all).isLessThanOrEqualTo(links);
    assertThat(sample.writesEach()).as(all).isLessThan(writes);
    assertThat(sample.framesEach()).as(all).isLessThan(frames);
    assertThat(sample.bytesEach()).as(all).isLessThan(bytes);
  }
}
