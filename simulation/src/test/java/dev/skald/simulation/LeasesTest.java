package dev.skald.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.frame.Frames;
import dev.skald.core.lease.Lease;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.PrintShop.Job;
import dev.skald.simulation.PrintShop.Kind;
import dev.skald.simulation.PrintShop.Printer;
import dev.skald.testkit.FakeRequest;
import dev.skald.testkit.cluster.Fault;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Nemesis;
import dev.skald.testkit.cluster.Reshaper;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Permits come in blocks and ahead of need, and yet no second has more departures than the limit.
 */
class LeasesTest {
  /** A shop whose jobs come at random times, through any node. */
  private static final class Rush {
    final PrintShop shop;
    final int limit;
    final RandomGenerator random;
    final Map<String, Long> submittedAt = new HashMap<>();
    final List<Long> departures = new ArrayList<>();
    final List<Long> waits = new ArrayList<>();
    long answerMillis = 300;
    int accepted;
    int frames;
    int server;

    Rush(int nodes, int loops, int limit, long seed) {
      this.limit = limit;
      Layout layout = new Layout(nodes, loops, 3 * nodes, Settings.DEFAULT);
      shop = new PrintShop(layout, seed, service -> service.withLimits(limit, 0));
      random = shop.cluster.newRandom();
      shop.cluster.network().setRoundTripMicros(3000);
      shop.cluster.network().keepOrder();
      shop.cluster
          .network()
          .watch(
              frame -> {
                boolean grant = frame.kind() == Frames.Kind.PERMIT;
                server = grant ? frame.from() : server;
                frames += grant || frame.kind() == Frames.Kind.PERMIT_REQUEST ? 1 : 0;
              });
      shop.serve(
          request -> {
            String job = new FakeRequest(request).json(Printer.Print.class).job();
            departures.add(shop.time.micros());
            waits.add(shop.time.micros() - requireNonNull(submittedAt.get(job)));
            return shop.answerAfter(answerMillis, 200);
          });
      shop.time.runFor(2500);
    }

    void submit() {
      String job = "job" + submittedAt.size();
      submittedAt.put(job, shop.time.micros());
      Request call =
          Request.invoke("job", job, "submit", Json.write(new Job.Submit(job, Kind.PRINT)), job);
      shop.cluster
          .node(random.nextInt(shop.cluster.nodes().size()))
          .submit(
              List.of(call), answers -> accepted += answers.getFirst().code().succeeded() ? 1 : 0);
    }

    /** Afterwards, {@link #frames} and {@link #waits} are those of this time alone. */
    void run(int perSecond, int millis) {
      frames = 0;
      waits.clear();
      for (int i = 0; i < (long) perSecond * millis / 1000; i++) {
        shop.time.afterMicros(random.nextLong(1000L * millis), this::submit);
      }
      shop.time.runFor(millis);
    }

    void handOver() {
      new Reshaper(shop.cluster).tell("lead-nothing", shop.cluster.node(server));
    }

    long longestGapMillis() {
      long longest = 0;
      for (int i = 1; i < departures.size(); i++) {
        longest = Math.max(longest, departures.get(i) - departures.get(i - 1));
      }
      return longest / 1000;
    }

    long waitMicros(int percentile) {
      return waits.stream().sorted().toList().get(waits.size() * percentile / 100);
    }

    void assertLimitHeld() {
      assertThat(departures).hasSizeGreaterThan(limit);
      for (int i = limit; i < departures.size(); i++) {
        assertThat(departures.get(i) - departures.get(i - limit)).isGreaterThanOrEqualTo(1_000_000);
      }
    }
  }

  @Test
  void callsUnderTheLimitDoNotWaitAndCostFewFrames() {
    Rush free = new Rush(12, 2, 0, 1);
    Rush limited = new Rush(12, 2, 800, 1);
    for (Rush rush : List.of(free, limited)) {
      rush.run(500, 2000);
      rush.run(500, 3000);
    }
    assertThat(limited.waitMicros(95)).isLessThan(free.waitMicros(95) + 1500);
    assertThat(limited.frames).isBetween(1, limited.waits.size() / 4);
  }

  @Test
  void aBacklogUsesNearlyAllOfTheLimit() {
    Rush rush = new Rush(12, 2, 500, 1);
    rush.run(700, 2000);
    rush.run(700, 3000);
    assertThat(rush.waits).hasSizeGreaterThan(3 * 450);
    rush.assertLimitHeld();
  }

  /**
   * A node's first call may have spent all its time connecting. If that was over 250 ms, the call
   * that comes 1,250 ms later must wait, or six could arrive in a second.
   */
  @ParameterizedTest
  @CsvSource({"200, 50000", "300, 300000"})
  void manyNodesShareATinyLimit(long answerMillis, long mostMicros) {
    Rush rush = new Rush(24, 1, 5, 1);
    rush.answerMillis = answerMillis;
    for (int i = 0; i < 20; i++) {
      rush.submit();
      rush.shop.time.runFor(250);
    }
    assertThat(rush.waits).hasSize(20).allMatch(micros -> micros < mostMicros);
    rush.run(100, 1000);
    rush.run(0, 10_000);
    assertThat(rush.waits).hasSizeGreaterThan(40);
    rush.assertLimitHeld();
  }

  @Test
  void aPlannedHandOverHoldsUpNoCallForLong() {
    Rush rush = new Rush(6, 1, 400, 1);
    rush.run(200, 3000);
    int first = rush.server;
    rush.handOver();
    rush.run(200, 5000);
    assertThat(rush.server).isNotEqualTo(first);
    assertThat(rush.longestGapMillis()).isLessThan(150);
    assertThat(rush.waitMicros(99)).isLessThan(200_000);
  }

  @Test
  void aBacklogKeepsToTheLimitThroughAHandOver() {
    Rush rush = new Rush(6, 1, 200, 1);
    rush.run(300, 3000);
    int first = rush.server;
    rush.handOver();
    rush.run(300, 5000);
    assertThat(rush.server).isNotEqualTo(first);
    assertThat(rush.waits).hasSizeGreaterThan(5 * 170);
    rush.assertLimitHeld();
  }

  @Test
  void afterAFailoverOnlyTheDeadNodesShareWaits() {
    Rush rush = new Rush(6, 1, 200, 1);
    rush.run(300, 3000);
    rush.shop.cluster.node(rush.server).crash();
    rush.run(300, 5000);
    assertThat(rush.longestGapMillis()).isLessThan(Lease.MILLIS);
    rush.assertLimitHeld();
  }

  /** Spare permits leave at once in a burst, and so would be on top of the new server's own. */
  @Test
  void aNewServerCountsThePermitsOfNodesThatItCannotHear() {
    Rush rush = new Rush(6, 1, 400, 1);
    rush.run(250, 3000);
    int first = rush.server;
    int heard = (first + 3) % 6;
    rush.handOver();
    while (rush.server == first) {
      rush.run(rush.random.nextInt(4) == 0 ? 1000 : 0, 1);
    }
    rush.shop
        .cluster
        .network()
        .trap(frame -> frame.kind() == Frames.Kind.PERMIT_REQUEST && frame.from() != heard);
    rush.run(30_000, 100);
    rush.run(0, 3000);
    rush.assertLimitHeld();
  }

  @ParameterizedTest
  @CsvSource({"1", "2", "3", "4"})
  void anAttemptWhoseMarkOutlastsTheLeaseWaitsForAnotherPermit(long seed) {
    Rush rush = new Rush(3, 1, 1000, seed);
    rush.run(100, 2000);
    var grants = rush.shop.cluster.network().trap(frame -> frame.kind() == Frames.Kind.PERMIT);
    rush.run(0, 300);
    rush.shop.cluster.nodes().forEach(node -> node.disk().setSlowdown(3000));
    rush.run(100, 200);
    rush.run(0, 500);
    rush.run(0, 3000);
    assertThat(rush.waits).as("attempts after every lease has run out").isEmpty();

    grants.open();
    rush.shop.cluster.nodes().forEach(node -> node.disk().setSlowdown(1));
    rush.run(0, 30_000);
    assertThat(rush.departures).hasSizeBetween(rush.accepted, rush.submittedAt.size());
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "100, 2", "100, 3"})
  void theLimitHoldsUnderFaults(int limit, long seed) {
    Rush rush = new Rush(5, 2, limit, seed);
    var faults =
        EnumSet.of(
            Fault.BAD_NETWORK,
            Fault.PARTITION,
            Fault.ONE_WAY_PARTITION,
            Fault.PAUSE,
            Fault.CRASH,
            Fault.GRACEFUL_RESTART,
            Fault.SLOW_DISK,
            Fault.SPLIT);
    new Nemesis(rush.shop.cluster, faults, 2000).start();
    for (int round = 0; round < 6; round++) {
      rush.run(limit / 2, 5000);
      rush.run(10 * limit, 200);
    }
    rush.assertLimitHeld();
  }
}
