package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Provider;
import dev.skald.simulation.load.Provider.Mood;
import dev.skald.testkit.cluster.Node;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Order;
import dev.skald.tidewell.Stock;
import dev.skald.tidewell.Wallet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A charge whose outcome is unknown ends as one charge with an order, or as neither. */
class UnknownChargeTest {
  private static final String ID = "order";
  private static final long DAY_MILLIS = 86_400_000;

  @Test
  void aChargeThatTimesOutAndLandsLaterIsMadeOnce() {
    Stage.play(
        3,
        stage -> {
          stage.provider.setLateMillis(20_000);
          buy(stage, () -> stage.provider.calls() == 1 ? Mood.LATE : Mood.NORMAL);
          assertBought(stage);
          assertThat(stage.provider.calls()).isEqualTo(2);
        });
  }

  @Test
  void aChargeThatLandsAfterTheDeadlineIsFoundAndRefunded() {
    Stage.play(
        3,
        stage -> {
          stage.provider.setLateMillis(45_000);
          buy(stage, () -> stage.provider.calls() == 1 ? Mood.LATE : Mood.FAIL_BEFORE);
          stage.time.runFor(50_000);
          stage.blackout();
          assertStalledWithStockReturned(stage, "500");
          assertThat(stage.provider.charges(ID)).singleElement().matches(Provider.Charge::stands);

          stage.provider.setMoods(() -> Mood.NORMAL);
          assertNotBought(stage);
        });
  }

  @Test
  void a409Or429OnARetrySettlesNothing() {
    Stage.play(
        3,
        stage -> {
          Iterator<Mood> script =
              List.of(Mood.DROP_REPLY, Mood.CONFLICT, Mood.BUSY, Mood.CONFLICT).iterator();
          buy(stage, () -> script.hasNext() ? script.next() : Mood.NORMAL);
          assertBought(stage);
          assertThat(stage.provider.calls()).isEqualTo(5);
        });
  }

  @Test
  void aStored500StallsTheSagaUntilAnOperatorRecordsTheTruth() {
    Stage.play(
        3,
        stage -> {
          buy(stage, () -> stage.provider.calls() == 1 ? Mood.STORE_FAILURE : Mood.NORMAL);
          stage.time.runFor(90_000);
          assertStalledWithStockReturned(stage, "500");

          resolveAsApplied(stage);
          assertNotBought(stage);
        });
  }

  @Test
  void aCallIsNotRepeatedOnceTheProviderMayHaveForgottenItsKey() {
    Stage.play(
        3,
        stage -> {
          buy(stage, () -> stage.provider.calls() == 1 ? Mood.DROP_REPLY : Mood.FAIL_BEFORE);
          outliveTheKey(stage);
        });
  }

  @Test
  void aFastClockAtTheFirstAttemptDoesNotMakeTheKeySeemYounger() {
    Stage.play(
        1,
        stage -> {
          stage.cluster.node(2).crash();
          stage.cluster.node(1).setClockError(Duration.ofDays(1).toMillis());
          stage.time.runFor(2000);
          buy(stage, () -> stage.provider.calls() == 1 ? Mood.DROP_REPLY : Mood.FAIL_BEFORE);
          stage.await(() -> stage.provider.calls() > 0);
          stage.cluster.node(1).setClockError(0);
          stage.cluster.node(2).start();
          outliveTheKey(stage);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRetryIsPromptWhileOneOfTwoClocksIsADayFast(int fast) {
    Stage.play(
        1,
        stage -> {
          leaveTwoClocks(stage, stage.cluster.node(fast), DAY_MILLIS);
          forgetWhatWasTimed(stage);
          buy(stage, () -> stage.provider.calls() == 1 ? Mood.DROP_REPLY : Mood.NORMAL);
          // A fast clock puts off each retry by a second.
          stage.time.runFor(2000);
          assertThat(stage.status(Checkout.SAGA, ID)).isEqualTo("completed");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aFastClockDoesNotHoldUpTheCallsOfALeaderThatDied(int fast) {
    Stage.play(
        1,
        stage -> {
          stage.cluster.node(fast).setClockError(DAY_MILLIS);
          stage.time.runFor(5000);
          Node leader = stage.leader(0);
          buy(stage, () -> Mood.FAIL_AFTER);
          stage.await(() -> stage.provider.calls() > 0);
          leader.losePower();
          stage.time.runFor(4000);

          stage.provider.setMoods(() -> Mood.NORMAL);
          stage.time.runFor(8000);
          assertThat(stage.status(Checkout.SAGA, ID)).isEqualTo("completed");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSlowClockDoesNotShortenTheWaitThatAServiceAskedFor(int slow) {
    Stage.play(
        1,
        stage -> {
          leaveTwoClocks(stage, stage.cluster.node(slow), -60_000);
          List<Long> times = new ArrayList<>();
          buy(
              stage,
              () -> {
                times.add(stage.time.trueMillis());
                return times.size() == 1 ? Mood.BUSY : Mood.NORMAL;
              });
          stage.await(() -> !times.isEmpty());
          stage.time.runFor(300);
          stage.cluster.node(slow).setClockError(0);

          stage.await(() -> times.size() > 1);
          assertThat(times.get(1) - times.get(0)).isBetween(1000L, 3000L);
        });
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void aFastClockThatLooksRightDoesNotLengthenTheWaitThatAServiceAskedFor(
      int fast, boolean leaderChanges) {
    Stage.play(
        1,
        stage -> {
          leaveTwoClocks(stage, stage.cluster.node(fast), DAY_MILLIS);
          forgetWhatWasTimed(stage);
          buy(stage, () -> stage.provider.calls() == 1 ? Mood.BUSY : Mood.NORMAL);
          stage.await(() -> stage.provider.calls() > 0);
          stage.time.runFor(300);
          if (leaderChanges) {
            stage.cluster.node(fast).setClockError(0);
            stage.cluster.node(2).start();
            stage.blackout();
          }

          stage.time.runFor(5000);
          assertThat(stage.provider.calls()).isEqualTo(2);
          assertThat(stage.status(Checkout.SAGA, ID)).isEqualTo("completed");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSlowClockThatLooksRightDoesNotShortenTheWaitThatAServiceAskedFor(int slow) {
    Stage.play(
        1,
        stage -> {
          stage.provider.setRetryAfter(Duration.ofSeconds(8));
          List<Long> times = new ArrayList<>();
          beginAChargeWithASlowClock(
              stage,
              stage.cluster.node(slow),
              () -> {
                times.add(stage.time.trueMillis());
                return times.size() == 1 ? Mood.BUSY : Mood.NORMAL;
              });
          stage.time.runFor(300);
          stage.cluster.node(slow).setClockError(0);

          stage.await(() -> times.size() > 1);
          assertThat(times.get(1) - times.get(0)).isBetween(8000L, 10_000L);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aWaitThatASlowClockDatedOutlastsItsLeader(int slow) {
    Stage.play(
        1,
        stage -> {
          stage.provider.setRetryAfter(Duration.ofSeconds(8));
          List<Long> times = new ArrayList<>();
          leaveTwoClocks(stage, stage.cluster.node(slow), -3_600_000);
          forgetWhatWasTimed(stage);
          buy(
              stage,
              () -> {
                times.add(stage.time.trueMillis());
                return times.size() == 1 ? Mood.BUSY : Mood.NORMAL;
              });
          stage.await(() -> !times.isEmpty());
          stage.time.runFor(300);
          stage.cluster.node(slow).setClockError(0);
          stage.cluster.node(2).start();
          stage.blackout();

          stage.await(() -> times.size() > 1);
          assertThat(times.get(1) - times.get(0)).isBetween(8000L, 10_000L);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void retriesKeepTheirPaceWhileASlowClockHoldsTheShardsTimeBack(int slow) {
    Stage.play(
        1,
        stage -> {
          leaveTwoClocks(stage, stage.cluster.node(slow), -600_000);
          List<Mood> moods = List.of(Mood.BUSY, Mood.FAIL_BEFORE, Mood.FAIL_AFTER, Mood.NORMAL);
          List<Long> times = new ArrayList<>();
          buy(
              stage,
              () -> {
                times.add(stage.time.trueMillis());
                return moods.get(Math.min(times.size(), moods.size()) - 1);
              });
          stage.time.runFor(15_000);

          assertThat(stage.status(Checkout.SAGA, ID)).isEqualTo("completed");
          assertThat(stage.provider.charges(ID)).hasSize(1);
          assertThat(times.get(1) - times.get(0)).isBetween(1000L, 3000L);
          assertThat(times.get(3) - times.get(2)).isBetween(100L, 3000L);
        });
  }

  @Test
  void aCallThatOnlySeemsTooOldIsRepeatedOnceTheClocksAgree() {
    Stage.play(
        1,
        stage -> {
          Node fast = stage.cluster.node(1);
          leaveTwoClocks(stage, fast, DAY_MILLIS);
          buy(stage, () -> Mood.FAIL_AFTER);
          stage.await(() -> stage.provider.calls() > 0);
          forgetWhatWasTimed(stage);
          stage.await(() -> stage.stalled().contains("forget its key"));

          stage.provider.setMoods(() -> Mood.NORMAL);
          fast.setClockError(0);
          stage.time.runFor(4000);
          assertThat(stage.status(Checkout.SAGA, ID)).isEqualTo("completed");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCallThatASlowClockDatedIsDatedAgainForLaterLeaders(int slow) {
    Stage.play(
        1,
        stage -> {
          beginAChargeWithASlowClock(stage, stage.cluster.node(slow), () -> Mood.FAIL_AFTER);
          stage.cluster.node(2).start();
          stage.time.runFor(4000);
          stage.blackout();
          stage.provider.setMoods(() -> Mood.NORMAL);
          assertBought(stage);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCallThatASlowClockDatedStillStopsBeforeItsKeyExpires(int slow) {
    Stage.play(
        1,
        stage -> {
          beginAChargeWithASlowClock(
              stage,
              stage.cluster.node(slow),
              () -> stage.provider.calls() == 1 ? Mood.DROP_REPLY : Mood.FAIL_BEFORE);
          // All sleep for as long as the clock is slow, and it is still slow afterwards.
          stage.provider.setKeyLifetime(Duration.ofHours(24));
          stage.provider.setMoods(() -> Mood.NORMAL);
          stage.time.skip(DAY_MILLIS);
          stage.time.runFor(4000);
          stage.cluster.node(2).start();
          stage.time.runFor(90_000);
          assertThat(stage.provider.calls()).isEqualTo(1);
          assertStalledWithStockReturned(stage, "key");
        });
  }

  private static void leaveTwoClocks(Stage stage, Node wrong, long error) {
    stage.cluster.node(2).crash();
    wrong.setClockError(error);
    stage.time.runFor(4000);
  }

  /** The monotonic clocks stand still for an hour. */
  private static void forgetWhatWasTimed(Stage stage) {
    stage.time.skip(Duration.ofHours(1).toMillis());
    stage.time.runFor(1000);
  }

  /** A shard's time never goes back, so a day must pass for it to be so far behind. */
  private static void beginAChargeWithASlowClock(Stage stage, Node slow, Supplier<Mood> moods) {
    leaveTwoClocks(stage, slow, -DAY_MILLIS);
    stage.time.skip(DAY_MILLIS);
    stage.time.runFor(4000);
    buy(stage, moods);
    stage.await(() -> stage.provider.calls() > 0);
  }

  /** The provider fails for 22 hours, and works again only once it has forgotten the key. */
  private static void outliveTheKey(Stage stage) {
    stage.provider.setKeyLifetime(Duration.ofHours(24));
    for (int hour = 0; hour < 22; hour++) {
      stage.time.runFor(2000);
      stage.time.skip(Duration.ofHours(1).toMillis());
    }
    stage.time.runFor(2000);
    stage.provider.setMoods(() -> Mood.NORMAL);
    stage.time.skip(Duration.ofHours(3).toMillis());
    stage.blackout();
    stage.time.runFor(30_000);
    assertThat(stage.provider.charges(ID)).hasSize(1);
    assertStalledWithStockReturned(stage, "key");

    resolveAsApplied(stage);
    assertNotBought(stage);
  }

  private static void buy(Stage stage, Supplier<Mood> moods) {
    stage.provider.setMoods(moods);
    stage.start(Checkout.SAGA, ID, stage.cart("tea", "ada", 100));
  }

  private static void resolveAsApplied(Stage stage) {
    byte[] truth =
        Json.write(Map.of("applied", true, "result", stage.provider.charges(ID).getFirst().id()));
    String key = stage.provider.keys(ID).iterator().next();
    assertThat(stage.stalled()).contains(key);
    stage.client.askOk(Request.resolve("checkout", ID, key, truth));
  }

  private static void assertStalledWithStockReturned(Stage stage, String reason) {
    JsonNode report = stage.report(Checkout.SAGA, ID);
    assertThat(report.path("status").asString()).isEqualTo("compensating");
    assertThat(report.path("stalled").toString()).contains(reason);
    assertThat(stage.client.state("stock", "tea", Stock.class)).isEqualTo(new Stock(5, 0));
  }

  private static void assertBought(Stage stage) {
    assertThat(stage.awaitEnd(Checkout.SAGA, ID)).isEqualTo("completed");
    stage.finish();
    assertThat(stage.provider.keys(ID)).hasSize(1);
    assertThat(stage.provider.charges(ID)).singleElement().matches(Provider.Charge::stands);
    assertThat(stage.client.state("order", ID, Order.class).shipment().chargeId())
        .isEqualTo(stage.provider.charges(ID).getFirst().id());
  }

  private static void assertNotBought(Stage stage) {
    assertThat(stage.awaitEnd(Checkout.SAGA, ID)).isEqualTo("compensated");
    stage.finish();
    assertThat(stage.provider.keys(ID)).hasSize(1);
    assertThat(stage.provider.charges(ID)).singleElement().matches(charge -> !charge.stands());
    assertThat(stage.client.state("order", ID, Order.class).shipment()).isNull();
    assertThat(stage.client.state("wallet", "ada", Wallet.class)).isEqualTo(new Wallet(100, 0));
  }
}
