package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Retry;
import dev.skald.simulation.PrintShop.Kind;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A service never sees more than its declared limits, and gets most of what they allow. */
class DeclaredLimitsTest {
  private int open;
  private int mostOpen;
  private int returned;
  private int prints;

  @Test
  void callsOfLeadersThatHaveEndedStillCountAsInFlight() {
    PrintShop shop = new PrintShop(4, service -> service.withLimits(0, 12));
    shop.serve(
        request -> {
          mostOpen = Math.max(mostOpen, ++open);
          return shop.answerAfter(4000, 200).whenComplete((answer, failure) -> open--);
        });
    IntStream.range(0, 300).forEach(job -> shop.submit("job" + job, Kind.PRINT));
    Reshaper operator = new Reshaper(shop.cluster);
    for (var shard : List.copyOf(shop.cluster.topology().shards())) {
      operator.split(shard);
      shop.time.runFor(7000);
    }
    assertThat(shop.cluster.leaders()).hasSize(8);
    assertThat(mostOpen).isEqualTo(12);
    mostOpen = 0;
    shop.time.runFor(10_000);
    assertThat(mostOpen).as("once their permits have come back").isEqualTo(12);
  }

  @Test
  void soDoThoseThatOutlastASplitsWaitForThem() {
    Retry patient = Retry.DEFAULT.withTimeout(Duration.ofMinutes(1));
    PrintShop shop = new PrintShop(1, service -> service.withLimits(0, 12).withRetry(patient));
    shop.serve(
        request -> {
          mostOpen = Math.max(mostOpen, ++open);
          return shop.answerAfter(25_000, 200).whenComplete((answer, failure) -> open--);
        });
    IntStream.range(0, 100).forEach(job -> shop.submit("job" + job, Kind.PRINT));
    shop.time.runFor(3000);
    new Reshaper(shop.cluster).split(shop.cluster.topology().shards().getFirst());
    shop.time.runFor(20_000);

    assertThat(shop.cluster.leaders()).hasSize(2);
    assertThat(mostOpen).isEqualTo(12);
  }

  @Test
  void blockingCodeThatOutlastsItsTimeOutStillCountsAsInFlight() {
    PrintShop shop = new PrintShop(1, service -> service.withLimits(0, 4));
    long recoversAt = shop.time.trueMillis() + 60_000;
    shop.binder =
        () -> {
          mostOpen = Math.max(mostOpen, ++open);
          // The cluster runs on, while this call stands for a thread that ignores interrupts.
          shop.time.runFor(Math.max(0, recoversAt - shop.time.trueMillis()));
          returned++;
          return --open;
        };
    IntStream.range(0, 20).forEach(job -> shop.submit("job" + job, Kind.BIND));
    shop.time.runFor(70_000);
    assertThat(mostOpen).isEqualTo(4);
    assertThat(returned).as("the 20 calls, and the attempts that timed out").isEqualTo(24);
  }

  @Test
  void requestsThatAreHeldUpOnTheirWayDoNotBunch() {
    assertThat(shortestTimeFor(100, heldUpArrivals(20, 900, 3000))).isGreaterThanOrEqualTo(1000);
  }

  @Test
  void requestsToASlowServiceThatAreHeldUpDoNotBunch() {
    assertThat(shortestTimeFor(100, heldUpArrivals(400, 900, 3000))).isGreaterThanOrEqualTo(1000);
  }

  @Test
  void requestsThatAreHeldUpForSecondsNowAndThenDoNotBunch() {
    assertThat(shortestTimeFor(100, heldUpArrivals(20, 4000, 12_000))).isGreaterThanOrEqualTo(1000);
  }

  @Test
  void requestsThatAreHeldUpForSecondsDoNotBunch() {
    List<Long> arrivals = heldUpArrivals(20, 2500, 3000);
    OpenBug.expect(
        "A way that is blocked most of the time is taken for a slow service",
        () -> assertThat(shortestTimeFor(100, arrivals)).isGreaterThanOrEqualTo(1000),
        () -> assertThat(shortestTimeFor(300, arrivals)).isGreaterThanOrEqualTo(1000));
  }

  private static long shortestTimeFor(int calls, List<Long> times) {
    return IntStream.range(calls, times.size())
        .mapToLong(i -> times.get(i) - times.get(i - calls))
        .min()
        .orElseThrow();
  }

  /** The way is blocked for the last part of every period. */
  private static List<Long> heldUpArrivals(long millisToAnswer, long blockedMillis, long period) {
    PrintShop shop = new PrintShop(4, service -> service.withLimits(100, 0));
    List<Long> departures = new ArrayList<>();
    List<Long> arrivals = new ArrayList<>();
    long start = shop.time.trueMillis();
    shop.serve(
        request -> {
          long phase = (shop.time.trueMillis() - start) % period;
          long heldUp = phase < period - blockedMillis ? 0 : period - phase;
          departures.add(shop.time.trueMillis());
          arrivals.add(shop.time.trueMillis() + heldUp);
          return shop.answerAfter(heldUp + millisToAnswer, 200);
        });
    IntStream.range(0, 1000).forEach(job -> shop.submit("job" + job, Kind.PRINT));
    shop.time.runFor(25_000);
    assertThat(arrivals).hasSize(1000);
    assertThat(shortestTimeFor(100, departures)).isGreaterThanOrEqualTo(1000);
    return arrivals;
  }

  @ParameterizedTest
  @CsvSource({"500, 90", "950, 90", "1100, 82", "1250, 73", "1290, 70", "3000, 78"})
  void aBacklogGetsMostOfASteadyServicesRate(long millisToAnswer, int leastPerSecond) {
    PrintShop shop = new PrintShop(4, service -> service.withLimits(100, 0));
    shop.serve(
        request -> {
          prints++;
          return shop.answerAfter(millisToAnswer, 200);
        });
    IntStream.range(0, 2200).forEach(job -> shop.submit("job" + job, Kind.PRINT));
    shop.time.runFor(6000);
    prints = 0;
    shop.time.runFor(10_000);
    assertThat(prints).isBetween(10 * leastPerSecond, 1000);
  }

  @Test
  void aFewQuickAnswersDoNotCutASlowServicesRate() {
    PrintShop shop = new PrintShop(1, service -> service.withLimits(20, 0));
    shop.serve(request -> shop.answerAfter(prints++ % 50 == 0 ? 1 : 3000, 200));
    for (int job = 0; job < 420; job++) {
      shop.submit("job" + job, Kind.PRINT);
      shop.time.runFor(70);
    }
    assertThat(prints).isGreaterThan(400);
  }

  @Test
  void hangingCallsDoNotKeepTheRateUntilTheyTimeOut() {
    PrintShop shop = new PrintShop(1, service -> service.withLimits(10, 0));
    shop.serve(
        request -> {
          boolean print = request.uri().getPath().equals("/Print");
          prints += print ? 1 : 0;
          return shop.answerAfter(print ? 1 : 60_000, 200);
        });
    shop.time.runFor(3000);
    IntStream.range(0, 10).forEach(job -> shop.submit("job" + job, Kind.STAPLE));
    shop.time.runFor(2000);
    shop.submit("healthy", Kind.PRINT);
    shop.time.runFor(1000);
    assertThat(prints).isEqualTo(1);
  }
}
