package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.shard.ShardStatus;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A shard whose queue of starts has begun to stand. */
class OverloadTest {
  /** Most of what its slow commits can take, so that any smaller quota would never catch up. */
  private static final int RATE = 2800;

  @Test
  void aShardWithSlowCommitsGetsOverABurst() {
    Market market = new Market(1, 3, 1, Duration.ofSeconds(30), 0, 0);
    market.cluster.network().setWeather(new Network.Weather(0, 0, 1, 25));
    market.rate = RATE;
    market.run(2);
    long calm = market.run(1);
    long burst = market.now();
    market.flood(0, 500, 0.01);
    market.run(2);
    long later = market.run(1);
    long end = market.run(1);

    assertThat(market.p99(later, end)).as("%s", market).isLessThan(2 * market.p99(calm, burst));
    assertThat(market.flood).allMatch(visit -> visit.accepted);
  }

  @Test
  void aShardWhoseLoopIsFullFinishesWhatItAcceptsInFewCommits() {
    Layout slow = new Layout(3, 1, 1, Settings.DEFAULT, true);
    Market market = new Market(1, slow, Duration.ofSeconds(30), 0, 0);
    // With a slow provider, work done while it is awaited would be left out of the measure.
    market.latencyMillis = 0;
    market.flood(0, 1500, 0.001);
    market.drain();
    market.latencyMillis = 50;
    // The seed picks the handlers' speed, so some of even that burst may be refused.
    LongSummaryStatistics waits =
        market.flood.stream().filter(v -> v.accepted).mapToLong(v -> v.wait).summaryStatistics();
    double capacity = waits.getCount() * 1000.0 / waits.getMax();
    market.flood.clear();
    market.flood(0, (int) (30 * capacity), 10);
    market.run(2);
    long before = applied(market);
    market.run(5);
    long commits = applied(market) - before;
    market.drain();

    List<Market.Visit> accepted = market.flood.stream().filter(visit -> visit.accepted).toList();
    assertThat((double) accepted.size()).isBetween(9 * capacity, 20 * capacity);
    assertThat(commits).as("commits in 5 s, of batches held open for 10 ms").isLessThan(550);
    assertThat(accepted).allMatch(visit -> visit.wait < 2000);
  }

  /** A full loop may answer later than {@code Cluster.leaders} waits. */
  private static long applied(Market market) {
    List<CompletableFuture<List<ShardStatus>>> asked =
        market.cluster.nodes().stream().map(node -> node.host().status()).toList();
    assertThat(market.time.runUntil(() -> asked.stream().allMatch(CompletableFuture::isDone), 1000))
        .isTrue();
    return asked.stream().mapToLong(each -> each.join().getFirst().applied()).max().orElseThrow();
  }
}
