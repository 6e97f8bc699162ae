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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A firing that comes after later occurrences of its object neither repeats nor drops one. */
class PassedSchedulesTest {
  private static final long MINUTE = 60_000;
  private static final AtomicBoolean BROKEN = new AtomicBoolean();

  record Subscription(List<Long> billedFor) {
    /** The billing is "interval", "once" or a cron. */
    @Exposed
    record Begin(String billing, String later, long trialMillis) implements Event<Subscription> {
      @Override
      public Subscription apply(Subscription subscription, Turn<Subscription> turn) {
        bill(billing, turn);
        turn.schedule("trial", turn.now().plusMillis(trialMillis), new EndTrial(later));
        return subscription;
      }
    }

    record EndTrial(String billing) implements Event<Subscription> {
      @Override
      public Subscription apply(Subscription subscription, Turn<Subscription> turn) {
        if (BROKEN.get()) {
          throw new IllegalStateException("not yet mended");
        }
        bill(billing, turn);
        return subscription;
      }
    }

    record Bill() implements Event<Subscription> {
      @Override
      public Subscription apply(Subscription subscription, Turn<Subscription> turn) {
        List<Long> times = new ArrayList<>(subscription.billedFor);
        times.add(turn.dueAt().toEpochMilli());
        return new Subscription(times);
      }
    }

    private static void bill(String billing, Turn<Subscription> turn) {
      switch (billing) {
        case "interval" ->
            turn.schedule("bill", Recurrence.every(Duration.ofMinutes(1)), new Bill());
        case "once" -> turn.schedule("bill", turn.now().plusSeconds(400), new Bill());
        default -> turn.schedule("bill", Recurrence.cron(billing, ZoneOffset.UTC), new Bill());
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("plans").object("subscription", new Subscription(List.of())),
          new Layout(3, 1, 1, Settings.DEFAULT),
          1,
          null);

  @AfterEach
  void mend() {
    BROKEN.set(false);
  }

  @ParameterizedTest
  @CsvSource({"interval,interval", "* * * * *,0-59 * * * *", "* * * * *,interval"})
  void aMendedHandlerRepeatsNoBill(String billing, String later) {
    long began = mendDuringAStop(billing, later);

    List<Long> bills = bills();
    assertThat(bills).isSorted().doesNotHaveDuplicates();
    assertThat(bills.size()).isBetween(minutesSince(began) - 2, minutesSince(began) + 1);
  }

  @Test
  void norDoesItDropASingleTimeThatIsDue() {
    long began = mendDuringAStop("once", "once");

    assertThat(bills()).singleElement().matches(time -> time - began < 401_000);
  }

  @ParameterizedTest
  @CsvSource({"interval,interval", "* * * * *,0-59 * * * *", "* * * * *,interval"})
  void aScheduleThatIsSetForThePastBillsNoTimeBeforeThat(String billing, String later) {
    long began = cluster.time().trueMillis();
    endOfTrial(Request.Pause.Verb.PAUSE);
    begin(billing, later, -10 * MINUTE);
    cluster.time().runFor(3 * MINUTE);
    endOfTrial(Request.Pause.Verb.RESUME);
    cluster.time().runFor(20_000);

    assertThat(bills()).hasSizeBetween(2, 4).allMatch(time -> time > began);
  }

  private void endOfTrial(Request.Pause.Verb verb) {
    assertThat(ask(new Request.Pause(0, verb, "subscription", "endTrial")).status()).isEqualTo(200);
  }

  /** Gives the time at which the subscription began. */
  private long mendDuringAStop(String billing, String later) {
    BROKEN.set(true);
    begin(billing, later, 2 * MINUTE);
    long began = cluster.time().trueMillis();
    cluster.time().runFor(6 * MINUTE + 5000);
    cluster.nodes().forEach(Node::losePower);
    BROKEN.set(false);
    cluster.time().runFor(5 * MINUTE);
    cluster.nodes().forEach(Node::start);
    cluster.time().runFor(20_000);
    assertThat(Json.tree(ask(new Request.ListStalled(0, "", 100)).body()).toString())
        .doesNotContain("trial");
    return began;
  }

  private int minutesSince(long time) {
    return (int) ((cluster.time().trueMillis() - time) / MINUTE);
  }

  private void begin(String billing, String later, long trialMillis) {
    byte[] body = Json.write(new Subscription.Begin(billing, later, trialMillis));
    assertThat(ask(Request.invoke("subscription", "ada", "begin", body, "")).status())
        .isEqualTo(200);
  }

  private List<Long> bills() {
    List<Long> times = new ArrayList<>();
    Json.tree(ask(Request.read("subscription", "ada")).body())
        .at("/state/billedFor")
        .forEach(time -> times.add(time.asLong()));
    return times;
  }

  private Response ask(Request request) {
    cluster.time().runUntil(cluster::healthy, 60_000);
    return cluster.ask(cluster.node(0), request);
  }
}
