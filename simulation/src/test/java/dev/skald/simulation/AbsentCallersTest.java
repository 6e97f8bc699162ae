package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Retry;
import dev.skald.core.frame.Frames;
import dev.skald.core.lease.Lease;
import dev.skald.core.port.Settings;
import dev.skald.model.catalog.Address;
import dev.skald.simulation.PrintShop.Kind;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The open calls of a node that is paused, drained or dead, under a limit in flight. */
class AbsentCallersTest {
  private static final int LIMIT = 12;
  private static final Retry RETRY = Retry.DEFAULT.withTimeout(Duration.ofSeconds(20));

  private final PrintShop shop =
      new PrintShop(
          new Layout(4, 1, 4, Settings.DEFAULT),
          1,
          service -> service.withLimits(0, LIMIT).withRetry(RETRY));

  /** None is answered within a test. */
  private int requests;

  private int leaderOf(int hash) {
    return shop.cluster.leaders().get(shop.cluster.topology().shardOf(hash).id()).leader();
  }

  private int server() {
    return leaderOf(Lease.hashOfServer("printer"));
  }

  /** Has one node take the whole limit, while calls wait on the others. */
  private Node fillLimit(int node, Kind kind) {
    shop.serve(
        request -> {
          requests++;
          return shop.answerAfter(120_000, 200);
        });
    for (boolean there : new boolean[] {true, false}) {
      IntStream.range(0, 1000)
          .mapToObj(job -> "job" + job)
          .filter(job -> (leaderOf(new Address("job", job).hash()) == node) == there)
          .limit(LIMIT)
          .forEach(job -> shop.submit(job, kind));
      shop.time.runFor(500);
      assertThat(requests).isEqualTo(LIMIT);
    }
    return shop.cluster.node(node);
  }

  private int requestsAfter(int seconds) {
    shop.time.runFor(1000L * seconds);
    return requests;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aPausedNodesCallsCountUntilTheirTimeOut(int afterServer) {
    fillLimit((server() + afterServer) % 4, Kind.PRINT).pause();
    assertThat(requestsAfter(18)).isEqualTo(LIMIT);
    assertThat(requestsAfter(8)).isGreaterThan(LIMIT);
  }

  @Test
  void thatMayBeTheActionsOwnTimeOut() {
    fillLimit(server(), Kind.ENGRAVE).pause();
    assertThat(requestsAfter(55)).isEqualTo(LIMIT);
    assertThat(requestsAfter(11)).isGreaterThan(LIMIT);
  }

  @Test
  void butNotThatOfAnActionWhichHasEnded() {
    shop.serve(request -> shop.answerAfter(10, 200));
    IntStream.range(0, 40).forEach(job -> shop.submit("earlier" + job, Kind.ENGRAVE));
    shop.time.runFor(5000);

    fillLimit(server(), Kind.PRINT).pause();

    assertThat(requestsAfter(26)).isGreaterThan(LIMIT);
  }

  @Test
  void aNodeThatWakesStillHasItsCalls() {
    Node caller = fillLimit((server() + 1) % 4, Kind.PRINT);
    caller.pause();
    shop.time.runFor(3000);
    caller.resume();
    assertThat(requestsAfter(14)).isEqualTo(LIMIT);
    assertThat(requestsAfter(5)).isGreaterThan(LIMIT);
  }

  @Test
  void aRestartFreesThePermitsOfTheNodesLastRun() {
    Node caller = fillLimit((server() + 1) % 4, Kind.ENGRAVE);
    caller.crash();
    shop.time.runFor(3000);
    caller.start();
    assertThat(requestsAfter(4)).isGreaterThan(LIMIT);
  }

  @Test
  void aDrainedNodeGoesOnReportingToThePermitServer() {
    int caller = (server() + 1) % 4;
    new Reshaper(shop.cluster).tell("drain", fillLimit(caller, Kind.ENGRAVE));
    shop.time.runFor(40_000);
    assertThat(shop.cluster.topology().shardsOn(caller)).isEmpty();
    Set<Integer> told = new HashSet<>();
    shop.cluster
        .network()
        .watch(
            frame -> {
              if (frame.kind() == Frames.Kind.PERMIT_REQUEST && frame.from() == caller) {
                told.add(frame.to());
              }
            });
    assertThat(requestsAfter(10)).isEqualTo(LIMIT);
    assertThat(told).containsExactly(server());
  }
}
