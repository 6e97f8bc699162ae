package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Recurrence;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;

/** Late occurrences keep their order, and none fires once its schedule has been replaced. */
class LateSchedulesTest {
  private static final Recurrence EACH_MINUTE = Recurrence.cron("* * * * *", ZoneOffset.UTC);

  record Plan(String bills, boolean failing) {
    @Exposed
    record Rent() implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("often", Recurrence.every(Duration.ofSeconds(10)), new Bill("a"));
        turn.schedule("seldom", Recurrence.every(Duration.ofSeconds(23)), new Bill("b"));
        turn.schedule("end", turn.now().plusSeconds(55), new End());
        return plan;
      }
    }

    @Exposed
    record Choose(String price, boolean failing) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("often", EACH_MINUTE, new Bill(price));
        return new Plan(plan.bills, failing);
      }
    }

    @Exposed
    record End() implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.cancel("often");
        turn.cancel("seldom");
        return new Plan(plan.bills + ".", false);
      }
    }

    @Exposed
    record Instalment(int number) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("often", EACH_MINUTE, new Instalment(number + 1));
        return new Plan(plan.bills + number, false);
      }
    }

    @Exposed
    record Pay(String price, String next) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("often", EACH_MINUTE, new Bill(next));
        return new Plan(plan.bills + price, false);
      }
    }

    record Bill(String price) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        if (plan.failing || price.isEmpty()) {
          throw new IllegalStateException("not yet");
        }
        return new Plan(plan.bills + price, false);
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("plans").object("plan", new Plan("", false)),
          new Layout(3, 1, 1, Settings.DEFAULT),
          1,
          null);

  @Test
  void anObjectsOccurrencesKeepTheirOrderThroughAnOutage() {
    send("rent", new Plan.Rent());
    stopFor(100_000);

    assertThat(billsAfter(5000)).isEqualTo("aabaaba.");
  }

  @Test
  void aLateFiringThatReplacesItsCronIsNotRepeated() {
    runToTenPastTheMinute();
    send("instalment", new Plan.Instalment(1));
    stopFor(120_000);

    assertThat(billsAfter(60_000)).startsWith("123");
  }

  @Test
  void aLateBillThatAClientPaysAndReplacesIsNotMadeAgain() {
    leaveOneLate("a");
    send("pay", new Plan.Pay("a", "b"));

    assertThat(billsAfter(120_000)).isEqualTo("abb");
  }

  @Test
  void aCronWhoseEventFailsCanBeReplaced() {
    leaveOneLate("");
    send("choose", new Plan.Choose("b", false));

    assertThat(billsAfter(120_000)).isEqualTo("bb");
  }

  @Test
  void aLateOccurrenceOfACronKeepsTheEventThatItHadWhenDue() {
    leaveOneLate("a");
    send("choose", new Plan.Choose("b", false));

    String bills = billsAfter(120_000);
    OpenBug.expect(
        "Replacing a cron drops its late occurrences",
        () -> assertThat(bills).isEqualTo("abb"),
        () -> assertThat(bills).isEqualTo("bb"));
  }

  @Test
  void cancellingDropsLateOccurrences() {
    leaveOneLate("a");
    send("end", new Plan.End());

    assertThat(billsAfter(120_000)).isEqualTo(".");
  }

  private void leaveOneLate(String price) {
    runToTenPastTheMinute();
    send("choose", new Plan.Choose(price, true));
    cluster.time().runFor(60_000);
  }

  private void runToTenPastTheMinute() {
    cluster.time().runFor(70_000 - cluster.time().trueMillis() % 60_000);
  }

  private void stopFor(long millis) {
    cluster.nodes().forEach(Node::losePower);
    cluster.time().runFor(millis);
    cluster.nodes().forEach(Node::start);
  }

  private String billsAfter(long millis) {
    cluster.time().runFor(millis);
    return Json.tree(ask(Request.read("plan", "p")).body()).at("/state/bills").asString();
  }

  private void send(String handler, Event<Plan> event) {
    assertThat(ask(Request.call("plan", "p", handler, Json.write(event), "")).status())
        .isEqualTo(200);
  }

  private Response ask(Request request) {
    cluster.time().runUntil(cluster::healthy, 60_000);
    return cluster.ask(cluster.node(0), request);
  }
}
