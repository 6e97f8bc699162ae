package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testkit.cluster.Node;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a service and its callers see on bad days. One shard has its share of the benchmarks. */
@ParameterizedClass
@MethodSource("dev.skald.simulation.Market#seeds")
class PacingTest {
  private static final int RATE = 333;
  private static final Duration DEADLINE = Duration.ofSeconds(30);
  private static final long P99_MILLIS = 100;

  private final long seed;

  PacingTest(long seed) {
    this.seed = seed;
  }

  private Market warm(int nodes, int shards, Duration deadline, int maxPerSecond) {
    Market market = new Market(seed, nodes, shards, deadline, maxPerSecond, 0);
    market.rate = RATE;
    market.run(5);
    return market;
  }

  private static void assertNormal(Market market) {
    long from = market.run(3);
    long to = market.run(1);
    assertThat(market.p99(from, to)).as("%s", market).isLessThan(P99_MILLIS);
  }

  private static void assertNoSurge(Market market, long from) {
    assertThat(market.peak(from)).as("%s", market).isLessThanOrEqualTo(RATE * 3 / 2);
  }

  /** Builds a backlog behind a slow provider, crashes under it, and gives the time of the crash. */
  private static long crashWithBacklog(Market market, int sagas) {
    market.latencyMillis = 15_000;
    market.flood(0, sagas, 10);
    market.run(10);
    market.cluster.node(0).crash();
    market.latencyMillis = 50;
    long crash = market.run(0.8);
    market.cluster.node(0).start();
    return crash;
  }

  /** Gives the time at which the pause began. */
  private static long pauseAll(Market market, int millis) {
    market.cluster.nodes().forEach(Node::pause);
    long began = market.run(millis / 1000.0);
    market.cluster.nodes().forEach(Node::resume);
    return began;
  }

  private static void climb(Market market, double seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      market.rate += RATE / 20.0;
      market.run(0.1);
    }
  }

  @Test
  void onlyTheBacklogThatCanMeetItsDeadlineIsAccepted() {
    Market market = warm(1, 1, DEADLINE, 0);
    long crash = crashWithBacklog(market, 10_000);
    market.drain();
    market.run(10);

    assertNormal(market);
    assertNoSurge(market, crash);
    assertThat(market.flood.stream().filter(visit -> visit.accepted).count()).isGreaterThan(1000);
    assertThat(market.flood).noneMatch(visit -> visit.missedDeadline);
    assertThat(market.visits).noneMatch(visit -> visit.missedDeadline);
    assertThat(market.refunds).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {10_000, 12_000, 30_000})
  void newSagasDoNotQueueBehindTheRefusedWhoComeBackAsTheBacklogEnds(int sagas) {
    Market market = warm(1, 1, DEADLINE, 0);
    long crash = crashWithBacklog(market, sagas);
    market.drain();
    long drained = market.run(30);

    assertThat(market.visits)
        .filteredOn(visit -> visit.at > crash + 5000 && visit.over && !visit.refused)
        .hasSizeGreaterThan(25 * RATE)
        .allSatisfy(visit -> assertThat(visit.wait).isLessThan(250));
    assertThat(market.p99(drained + 10_000, drained + 20_000))
        .as("%s", market)
        .isLessThan(P99_MILLIS);
  }

  /** The next leader is elected at once, and has not seen whom the last one refused. */
  @Test
  void refusedClientsThatComeBackToAnotherLeaderCauseNoSurge() {
    Market market = warm(3, 1, DEADLINE, 0);
    market.latencyMillis = 15_000;
    market.flood(0, 10_000, 10);
    market.run(10);
    // Other work keeps the shard committing, so the failover looks as short as it is.
    market.startAll("loan", Market.Card.GOOD, 1);
    market.run(0.02);
    long crash = market.now();
    int leader = market.cluster.leaders().get(0).leader();
    market.cluster.node(leader).crash();
    market.cluster.nodes().stream().filter(Node::up).forEach(node -> node.suspect(leader));
    market.latencyMillis = 50;
    market.run(14);

    assertNoSurge(market, crash);
  }

  @ParameterizedTest
  @CsvSource({"1000, 499", "440, 440"})
  void newSagasPassALongBacklogWhichKeepsUnderBothThePaceAndADeclaredRate(int declared, int most) {
    Market market = warm(1, 1, Duration.ofDays(1), declared);
    long crash = crashWithBacklog(market, 5000);
    market.run(3);
    assertNormal(market);
    assertThat(market.flood).anyMatch(visit -> !visit.over);
    market.drain();

    assertThat(market.peak(crash)).isBetween(most * 9 / 10, most);
    assertThat(market.flood).allMatch(visit -> visit.accepted && !visit.missedDeadline);
  }

  @Test
  void thoseWhoWaitedOutAnOutageDoNotAlsoWaitForAnOldBacklog() {
    Market market = warm(1, 1, Duration.ofDays(1), 0);
    market.latencyMillis = 15_000;
    market.flood(0, 15_000, 10);
    market.run(10);
    market.cluster.node(0).crash();
    market.latencyMillis = 50;
    long crash = market.run(6);
    market.cluster.node(0).start();
    long started = market.run(25);

    assertThat(market.p99(crash, started + 5000)).as("%s", market).isLessThan(25_000);
    assertThat(market.flood).anyMatch(visit -> !visit.over);
    assertThat(market.peak(crash)).isLessThanOrEqualTo(2 * RATE);
  }

  @Test
  void aCallIsNotMadeJustBeforeItsDeadline() {
    Market market = new Market(seed, 1, 1, Duration.ofSeconds(10), 0, 20);
    market.latencyMillis = 500;
    // They are all in before any has waited, so none is refused.
    market.flood(0, 600, 0.1);
    market.drain();

    assertThat(market.flood).anyMatch(visit -> visit.missedDeadline);
    assertThat(market.refunds).isZero();
  }

  /** The window takes all 430 or so, so none waits untried, and each must be retried. */
  @Test
  void sagasWhoseCallsWereInFlightDoNotMissTheirDeadlinesInBulk() {
    int rate = 36;
    Market market = new Market(seed, 1, 1, DEADLINE, 0, 0);
    market.rate = rate;
    market.run(15);
    long crash = crashWithBacklog(market, 2 * rate);
    market.run(50);

    assertThat(market.flood).allMatch(visit -> visit.accepted && visit.over);
    // A few find their first attempt still in progress three times, and wait among failing calls.
    assertThat(market.missedDeadlines()).as("%s", market).isLessThan(60);
    assertThat(market.peak(crash)).isLessThanOrEqualTo(rate * 2);
  }

  @Test
  void aBurstOnOneShardMeetsItsDeadlinesThoughTheServiceSlowsDownUnderIt() {
    Market market = new Market(seed, 1, 6, DEADLINE, 0, 0);
    market.rate = 120;
    market.run(10);
    crashWithBacklog(market, 7500);
    market.drain();

    assertThat(market.missedDeadlines()).as("%s", market).isLessThan(60);
  }

  /** It comes slowly enough to fill the window only after three seconds. */
  @Test
  void aBurstThatASlowServiceHasNotAnsweredIsNotLearntAsNormal() {
    Market market = new Market(seed, 1, 1, DEADLINE, 0, 0);
    market.rate = 50;
    market.run(15);
    long crash = crashWithBacklog(market, 1000);
    market.run(15);

    assertThat(market.peak(crash)).as("%s", market).isLessThanOrEqualTo(2 * 50);
  }

  @Test
  void aBrownOutEndsWithNoSurgeAndLittleToRefund() {
    Market market = warm(1, 1, DEADLINE, 0);
    market.latencyMillis = 2000;
    market.failingShare = 0.9;
    long began = market.run(20);
    long settled = market.run(25);
    assertThat(market.peak(settled)).as("retries keep to a budget").isLessThan(RATE * 2 / 3);
    market.latencyMillis = 50;
    market.failingShare = 0;
    market.run(15);

    assertNormal(market);
    assertNoSurge(market, began);
    assertThat(market.refunds).isLessThan(1500);
  }

  @ParameterizedTest
  @CsvSource({"10, 0", "25, 0", "35, 501"})
  void theCleanUpAfterTimeOutsIsNotLearntAsNormal(int slowSeconds, int leastRefunds) {
    Market market = new Market(seed, 1, 9, DEADLINE, 0, 0);
    market.rate = 600;
    market.run(10);
    market.latencyMillis = 15_000;
    long began = market.run(slowSeconds);
    market.latencyMillis = 50;
    market.run(45);

    assertThat(market.refunds).isGreaterThanOrEqualTo(leastRefunds);
    assertThat(market.peak(began)).as("%s", market).isLessThanOrEqualTo(900);
  }

  @Test
  void failoversAndHandOversCauseNoSurge() {
    Market market = warm(3, 3, DEADLINE, 0);
    market.latencyMillis = 700;
    long began = market.run(2);
    market.cluster.node(0).crash();
    market.run(5);
    market.cluster.node(0).start();
    market.run(10);

    assertNoSurge(market, began);
    assertNormal(market);
  }

  @Test
  void callsThatAStalledCommitHeldBackDoNotAllComeAtOnce() {
    Market market = warm(1, 1, DEADLINE, 0);
    long crash = crashWithBacklog(market, 3000);
    market.run(3);
    market.cluster.node(0).disk().setSlowdown(300);
    market.run(3);
    market.cluster.node(0).disk().setSlowdown(1);
    market.run(2);

    assertNoSurge(market, crash);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 300, 450, 650})
  void aPauseThatChangesNoLeaderCausesNoSurge(int millis) {
    Market market = warm(3, 3, DEADLINE, 0);
    long began = pauseAll(market, millis);
    market.run(4);

    assertNoSurge(market, began);
    assertNormal(market);
  }

  @Test
  void slowCommitsThatChangeNoLeaderCauseNoSurge() {
    Market market = warm(3, 3, DEADLINE, 0);
    market.cluster.nodes().forEach(node -> node.disk().setSlowdown(600));
    long began = market.run(1.5);
    market.cluster.nodes().forEach(node -> node.disk().setSlowdown(1));
    // A write that has stalled meanwhile may take seconds yet, and the fault lasts as long.
    while (market.cluster.nodes().stream().anyMatch(node -> node.disk().slowed())) {
      market.run(0.1);
    }
    market.run(4);

    assertNoSurge(market, began);
    assertNormal(market);
  }

  /** As when a host's death leaves the others busy. */
  @Test
  void commitsThatSlowDownInARecoveryHoldNoNewCallBack() {
    Market market = warm(3, 1, DEADLINE, 0);
    market.cluster.network().keepOrder();
    long began = pauseAll(market, 400);
    market.run(0.5);
    market.cluster.network().setRoundTripMicros(120_000);
    long slowed = market.run(4);

    assertNoSurge(market, began);
    assertThat(market.p99(slowed, slowed + 2000)).as("%s", market).isLessThan(800);
  }

  @Test
  void quietShardsThatStallTogetherCauseNoSurge() {
    Market market = warm(3, 36, DEADLINE, 0);
    market.run(10);
    long began = pauseAll(market, 650);
    market.run(5);

    assertNoSurge(market, began);
  }

  @Test
  void aBurstIsNotHeldToTheNormalRateByAStallBeforeIt() {
    Market market = warm(1, 1, DEADLINE, 0);
    pauseAll(market, 400);
    market.rate = 4 * RATE;
    market.run(0.5);
    assertNormal(market);
  }

  @Test
  void aBurstAfterALullIsNotHeldBack() {
    Market market = warm(1, 1, DEADLINE, 0);
    market.rate = 0;
    market.run(0.8);
    market.rate = 4 * RATE;
    assertNormal(market);
  }

  @Test
  void aLoadThatIsStillClimbingIsNotHeldToItsRateByAStall() {
    Market market = new Market(seed, 3, 6, DEADLINE, 0, 0);
    climb(market, 5);
    market.cluster.node(0).pause();
    climb(market, 0.6);
    market.cluster.node(0).resume();
    climb(market, 3);
    assertNormal(market);
  }

  @Test
  void aShardThatWasIdleWhenItStoppedIsNotPaced() {
    assertNotPacedAfterIdling(warm(1, 1, DEADLINE, 0));
  }

  @Test
  void aShardThatHadJustFoundItselfIdleIsNotPaced() {
    // By this seed's clock, the third whole second with no call ends 200 ms before the crash.
    assertNotPacedAfterIdling(new PacingTest((3L << 32) + 1).warm(1, 1, DEADLINE, 0));
  }

  private static void assertNotPacedAfterIdling(Market market) {
    market.rate = 0;
    market.run(4);
    market.cluster.node(0).crash();
    market.run(1);
    market.cluster.node(0).start();
    market.run(0.5);
    market.rate = 4 * RATE;
    assertNormal(market);
  }

  @Test
  void clientsThatCatchUpDoNotRaiseThePace() {
    Market market = warm(1, 1, Duration.ofDays(1), 0);
    long crash = crashWithBacklog(market, 3000);
    market.rate = RATE * 0.3;
    market.run(7);
    market.rate = RATE * 1.6;
    market.run(8);
    market.rate = RATE;
    market.run(3);

    assertNoSurge(market, crash);
  }

  @Test
  void clientsThatWaitedOutAnOutageDoNotRaiseThePaceOfAnyLaterLeader() {
    Market market = warm(1, 1, Duration.ofDays(1), 0);
    market.cluster.node(0).crash();
    market.rate = 0;
    long crash = market.run(14);
    market.cluster.node(0).start();
    market.rate = 2 * RATE;
    market.run(3);
    market.cluster.node(0).crash();
    market.cluster.node(0).start();
    market.run(10);
    market.rate = RATE;
    market.run(3);

    assertThat(market.peak(crash)).as("%s", market).isLessThanOrEqualTo(2 * RATE);
  }

  @Test
  void aBurstWithNoFaultIsNotHeldBack() {
    Market market = warm(1, 1, DEADLINE, 0);
    market.rate = 4 * RATE;
    assertNormal(market);
  }

  @Test
  void callsThatAlwaysFailDoNotKeepAShardInRecovery() {
    Market market = new Market(seed, 1, 1, DEADLINE, 0, 0);
    market.rate = 40;
    market.run(5);
    market.keysToBreak = 200;
    market.run(120);
    market.rate = RATE;
    assertNormal(market);
  }

  @Test
  void aShardWithNoNormalRateIsNotPaced() {
    Market market = new Market(seed, 1, 1, DEADLINE, 0, 0);
    market.flood(0, 1, 0);
    market.run(0.05);
    market.cluster.node(0).crash();
    market.run(1);
    market.cluster.node(0).start();
    market.run(0.5);
    market.rate = RATE;
    assertNormal(market);
  }

  @Test
  void loadThatRisesForGoodDuringARecoveryIsServed() {
    Market market = new Market(seed, 1, 1, DEADLINE, 0, 0);
    market.rate = RATE / 5.0;
    market.run(5);
    market.cluster.node(0).crash();
    market.run(1);
    market.cluster.node(0).start();
    market.rate = RATE;
    market.run(20);
    assertNormal(market);
  }

  @Test
  void itIsServedFromTheStartOfTheRecovery() {
    Market market = warm(1, 1, DEADLINE, 0);
    market.cluster.node(0).crash();
    market.run(4);
    market.cluster.node(0).start();
    market.rate = 2 * RATE;
    market.run(1);
    long from = market.run(4);

    long served = market.calls.stream().filter(at -> at >= from).count() / 4;
    OpenBug.expect(
        "In a recovery, new load can't be told from clients that waited out the fault",
        () -> assertThat(served).isGreaterThanOrEqualTo(2 * RATE),
        () -> assertThat(served).as("%s", market).isGreaterThan(RATE * 3 / 2));
  }

  @Test
  void oneOfManyShardsMayUseTheWholeLimit() {
    Market market = new Market(seed, 3, 48, DEADLINE, 20, 0);
    market.flood(5, 100, 0.1);
    long began = market.now();
    market.drain();

    assertThat(market.now() - began).isLessThan(8000);
    assertThat(market.peak(began)).isBetween(18, 20);
    assertThat(market.flood).allMatch(visit -> visit.accepted && !visit.missedDeadline);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 2000})
  void theLimitHoldsAtTheServiceThoughCallsAreHeldUpOnTheWay(int latencyMillis) {
    Market market = new Market(seed, 3, 3, Duration.ofDays(1), 300, 0);
    market.latencyMillis = latencyMillis;
    market.rate = 400;
    for (int i = 0; i < 5; i++) {
      market.run(2.1);
      market.heldUntil = market.now() + 150;
    }
    market.run(2);

    assertThat(market.peak(0)).isBetween(250, 300);
  }

  @Test
  void aNewServerOfPermitsWaitsOutItsPredecessorsSecond() {
    Market market = warm(3, 1, Duration.ofDays(1), 300);
    long crash = market.now();
    int server = market.cluster.leaders().get(0).leader();
    market.cluster.node(server).crash();
    market.cluster.nodes().stream().filter(Node::up).forEach(node -> node.suspect(server));
    market.run(4);

    // It may deal only the few permits that its predecessor had left.
    assertThat(market.calls.stream().filter(at -> at > crash - 1000 && at < crash + 1150).count())
        .isLessThanOrEqualTo(300);
    assertThat(market.peak(crash)).isBetween(250, 300);
  }

  @Test
  void limitsBelowTheNumberOfShardsHold() {
    Market market = new Market(seed, 3, 48, DEADLINE, 0, 4);
    market.rate = 200;
    market.run(5);

    assertThat(market.mostInFlight).isEqualTo(4);
    assertThat(market.calls.size()).isGreaterThan(150);
  }

  @Test
  void theLimitHoldsWhileEachNodeInTurnIsCutOff() {
    Market market = new Market(seed, 3, 6, Duration.ofDays(1), 50, 0);
    market.rate = 100;
    for (int node = 0; node < 3; node++) {
      Runnable heal = market.cluster.network().isolate(List.of(node));
      market.run(3);
      assertThat(market.peak(market.run(1))).as("%s", market).isGreaterThan(40);
      heal.run();
      market.run(4);
    }
    assertThat(market.peak(0)).isLessThanOrEqualTo(50);
  }
}
