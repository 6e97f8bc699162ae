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
import java.time.Duration;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;

/** Lateness changes neither the order nor the events of an object's occurrences. */
class LateSchedulesTest {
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
    record Choose(String cron, String price, boolean failing) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("often", Recurrence.cron(cron, ZoneOffset.UTC), new Bill(price));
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

    record Bill(String price) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        if (plan.failing) {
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
  void eachLateOccurrenceOfACronKeepsTheEventThatItHadWhenDue() {
    changeCronWhileLate();
    send("choose", new Plan.Choose("* * * * *", "d", false));
    stopFor(1000);

    assertThat(billsAfter(120_000)).isEqualTo("aabdd");
  }

  @Test
  void cancellingDropsThoseOfAReplacedCronToo() {
    changeCronWhileLate();
    send("end", new Plan.End());

    assertThat(billsAfter(120_000)).isEqualTo(".");
  }

  private void changeCronWhileLate() {
    cluster.time().runFor(70_000 - cluster.time().trueMillis() % 60_000);
    send("choose", new Plan.Choose("* * * * *", "a", true));
    cluster.time().runFor(120_000);
    send("choose", new Plan.Choose("0-59 * * * *", "b", true));
    cluster.time().runFor(60_000);
    send("choose", new Plan.Choose("* * * * *", "never due", true));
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
