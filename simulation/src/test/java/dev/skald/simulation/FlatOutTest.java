package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Costs;
import dev.skald.tidewell.Checkout;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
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

  @Test
  void routersDoNotSlowAnOverloadedClustersUndos() {
    assertThat(microsToUndo(3)).isLessThan(microsToUndo(0));
  }

  /** From the provider's refusal until the client hears that the checkout has been undone. */
  private static double microsToUndo(int routers) {
    Site site = new Site(12, 1, routers, FlatOut.ROUND_TRIP_MICROS);
    FlatOut load = new FlatOut(site, 400);
    Cluster cluster = load.cluster;
    cluster.nodes().forEach(node -> node.setCosts(SLOW_CORE));
    Map<String, Long> declinedAt = new HashMap<>();
    cluster
        .outside()
        .serve(
            Provider.ADDRESS.getHost(),
            charge -> {
              Matcher probe = Pattern.compile("probe\\d+").matcher(Peak.textOf(charge));
              if (probe.find()) {
                declinedAt.put(probe.group(), cluster.time().micros());
              }
              return CompletableFuture.completedFuture(Peak.verdictOn(charge));
            });
    load.measure(600);

    LongSummaryStatistics back = new LongSummaryStatistics();
    for (int i = 0; i < 100; i++) {
      String id = "probe" + i;
      List<Checkout.Line> lines = List.of(new Checkout.Line("item" + i, 0));
      Checkout cart =
          new Checkout("buyer" + i, lines, 0, 100, "declined", new Checkout.Address("GB"), null);
      site.entrancesOf(cluster)
          .get(i % 3)
          .submit(
              List.of(Request.start("checkout", id, Json.write(cart), 30_000)),
              answers -> {
                if (declinedAt.containsKey(id)) {
                  back.accept(cluster.time().micros() - declinedAt.get(id));
                }
              });
      cluster.time().runFor(5);
    }
    load.measure(900);

    assertThat(back.getCount()).isGreaterThan(50);
    return back.getAverage();
  }
}
