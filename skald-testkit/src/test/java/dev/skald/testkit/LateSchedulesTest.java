package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Recurrence;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Late occurrences keep their order, and no event fires once another has replaced it. */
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

    /** One bill, and then 40 single times. */
    @Exposed
    record Series() implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("bill", turn.now().plusSeconds(1), new Bill("a"));
        for (int i = 0; i < 40; i++) {
          turn.schedule("mark" + i, turn.now().plusSeconds(2 + i), new Mark(i / 10));
        }
        return plan;
      }
    }

    record Mark(int digit) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        return new Plan(plan.bills + digit, false);
      }
    }

    @Exposed
    record Pay(String price, String next) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.cancel("often");
        turn.schedule("often", EACH_MINUTE, new Bill(next));
        return new Plan(plan.bills + price, false);
      }
    }

    @Exposed
    record Reset(String cron, String price, boolean cancelFirst) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        if (cancelFirst) {
          turn.cancel("often");
        }
        turn.schedule("often", Recurrence.cron(cron, ZoneOffset.UTC), new Bill(price));
        return new Plan(plan.bills + "/", false);
      }
    }

    @Exposed
    record Term(int idleSchedules, String ending) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        for (int i = 0; i < idleSchedules; i++) {
          turn.schedule("idle" + i, turn.now().plus(Duration.ofDays(1)), new End());
        }
        turn.schedule("often", EACH_MINUTE, new Bill("a"));
        // Of two that are due together, the longer name comes second.
        turn.schedule(
            "termination",
            turn.now().plusSeconds(180),
            switch (ending) {
              case "cancel" -> new End();
              case "delete" -> new Close();
              default -> new Reset("* * * * *", "b", false);
            });
        return plan;
      }
    }

    /** Its bills come back as one, to the object that is made anew. */
    record Close() implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.delete();
        turn.send(new Bill(plan.bills + "x"), turn.key());
        return plan;
      }
    }

    @Exposed
    record Crowd(Instant at) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        for (int i = 0; i < 30; i++) {
          turn.schedule("idle" + i, at, new Idle());
        }
        return plan;
      }
    }

    /** Ticks each millisecond, and ends after 3 s without cancelling that. */
    @Exposed
    record Overload() implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("tick", Recurrence.every(Duration.ofMillis(1)), new Bill("a"));
        turn.schedule("end", turn.now().plusSeconds(3), new End());
        return plan;
      }
    }

    /** Its invoice, a full stop, cancels nothing. */
    @Exposed
    record Meter() implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("tick", Recurrence.every(Duration.ofSeconds(1)), new Bill("a"));
        turn.schedule("invoice", turn.now().plusMillis(5500), new End());
        return plan;
      }
    }

    /** A bill each second, and 200 marks between every two, whose names are in no order. */
    @Exposed
    record Scatter() implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("tick", Recurrence.every(Duration.ofSeconds(1)), new Bill("a"));
        for (int i = 0; i < 2000; i++) {
          turn.schedule("m" + i * 761 % 2000, turn.now().plusMillis(2 + 5L * i), new Mark(i / 200));
        }
        return plan;
      }
    }

    /** Its undo sets the ending again, and may first give the bills another price. */
    record Hold() implements Step<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        return plan;
      }

      @Override
      public Plan undo(Plan plan, Turn<Plan> turn) {
        if (turn.key().equals("repriced")) {
          if (plan.bills.endsWith("?")) {
            turn.cancel("often");
          }
          turn.schedule("often", EACH_MINUTE, new Bill("b"));
        }
        turn.schedule("termination", turn.now().plusSeconds(70), new Close());
        return new Plan(plan.bills + "-", false);
      }
    }

    /** Stands for a build whose undo cancels the bills first. */
    @Exposed
    record Waive() implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        return new Plan(plan.bills + "?", false);
      }
    }

    record Reprice(boolean cancelFirst) implements Step<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        if (cancelFirst) {
          turn.cancel("often");
        }
        turn.schedule("often", EACH_MINUTE, new Bill("b"));
        return new Plan(plan.bills + "+", false);
      }

      @Override
      public Plan undo(Plan plan, Turn<Plan> turn) {
        return plan;
      }
    }

    @Exposed
    record Pace(int seconds, boolean failing) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("often", Recurrence.every(Duration.ofSeconds(seconds)), new Bill("a"));
        return new Plan(plan.bills + "/", failing);
      }
    }

    /** Sets a time-out. */
    @Exposed
    record Use(String price) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("idle", turn.now().plusSeconds(30), new Bill(price));
        return new Plan(plan.bills + "/", false);
      }
    }

    @Exposed
    record SignalIn(int seconds, String visit, boolean bills) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("finish", turn.now().plusSeconds(seconds), new Finish(visit, bills));
        return plan;
      }
    }

    record Finish(String visit, boolean bills) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.signal(VISIT, visit, "over", true);
        if (turn.key().equals("reprieved")) {
          turn.cancel("termination");
        }
        if (bills) {
          turn.send(new Bill("a"), "q");
        }
        return new Plan(plan.bills + "!", false);
      }
    }

    @Exposed
    record PayAt(Instant at) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("payout", at, new PayNext());
        return new Plan(plan.bills + "/", false);
      }
    }

    /** Makes one of three payouts that are due together. */
    record PayNext() implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        if (plan.bills.replace("/", "").length() < 3) {
          turn.schedule("payout", turn.dueAt(), this);
          turn.send(new Bill("a"), "payee");
          return new Plan(plan.bills + "p", false);
        }
        return plan;
      }
    }

    @Exposed
    record Mend() implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        return new Plan(plan.bills, false);
      }
    }

    /** Sets its own interval again, for the next number. */
    @Exposed
    record Count(int number) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("often", Recurrence.every(Duration.ofSeconds(10)), new Count(number + 1));
        return new Plan(plan.bills + number, false);
      }
    }

    /** A bill, and firings of its time that each replace the last. Names give their order. */
    @Exposed
    record Tie(List<String> names) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        Instant at = turn.now().plusSeconds(10);
        for (int i = 0; i < names.size(); i++) {
          turn.schedule(
              names.get(i), at, i == 0 ? new Bill("a") : new Replace(names.get(i - 1), 30));
        }
        return plan;
      }
    }

    @Exposed
    record RepriceIn(int seconds) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("reprice", turn.now().plusSeconds(seconds), new Replace("often", 1000));
        return plan;
      }
    }

    record Replace(String name, int seconds) implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule(name, turn.now().plusSeconds(seconds), new Bill("b"));
        return new Plan(plan.bills + "/", false);
      }
    }

    /** Sets three schedules for one time, each of which does the same. */
    @Exposed
    record Rearm() implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("one", turn.now().plusSeconds(10), this);
        turn.schedule("two", turn.now().plusSeconds(10), this);
        turn.schedule("three", turn.now().plusSeconds(10), this);
        return new Plan(plan.bills + "r", false);
      }
    }

    record Idle() implements Event<Plan> {
      @Override
      public Plan apply(Plan plan, Turn<Plan> turn) {
        return plan;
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

  private static final Saga<String, Void> VISIT =
      Saga.of(
          "visit",
          String.class,
          plan -> {
            plan.step("hold", (key, done) -> new Plan.Hold().to(key));
            var over = plan.awaitSignal("over", Boolean.class, Duration.ofDays(1));
            return plan.step("reprice", (key, done) -> new Plan.Reprice(done.get(over)).to(key));
          });

  private final Cluster cluster =
      new Cluster(
          App.named("plans").object("plan", new Plan("", false)).saga(VISIT),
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

    assertThat(billsAfter(60_000)).isEqualTo("1234");
  }

  @Test
  void aLateBillThatAClientPaysAndCancelsIsNotMadeAgain() {
    leaveOneLate("a");
    send("pay", new Plan.Pay("a", "b"));

    assertThat(billsAfter(120_000)).isEqualTo("abb");
  }

  @Test
  void aCronWhoseEventFailsIsReplacedOnlyByATurnThatCancelsIt() {
    leaveOneLate("");
    assertThat(refusalOf("choose", new Plan.Choose("b", false)))
        .contains("often", "cancels the schedule", "not yet");

    send("reset", new Plan.Reset("* * * * *", "b", true));

    assertThat(billsAfter(120_000)).isEqualTo("/bb");
  }

  @Test
  void aLateOccurrenceFiresBeforeTheCallThatReplacesItsCron() {
    runToTenPastTheMinute();
    send("reset", new Plan.Reset("* * * * *", "a", false));
    crowd(Instant.ofEpochMilli(cluster.time().trueMillis() + 49_000));
    cluster.nodes().forEach(node -> node.setCosts(new Costs(500, 0, 0, 0)));
    assertThat(billsAfter(51_000)).isEqualTo("/");

    send("reset", new Plan.Reset("* * * * *", "b", false));

    assertThat(billsAfter(0)).isEqualTo("/a/");
    assertThat(billsAfter(60_000)).isEqualTo("/a/b");
  }

  @Test
  void aCallSeesALateFiringThatSetsItsOwnTimeAgain() {
    Instant due = Instant.ofEpochMilli(cluster.time().trueMillis() + 50_000);
    send("payAt", new Plan.PayAt(due));
    crowd(due.minusSeconds(1));
    cluster.nodes().forEach(node -> node.setCosts(new Costs(500, 0, 0, 0)));
    assertThat(billsAfter(51_000)).isEqualTo("/");

    send("payAt", new Plan.PayAt(due));

    assertThat(billsAfter(60_000)).isEqualTo("/ppp/");
    assertThat(Json.tree(ask(Request.read("plan", "payee")).body()).at("/state/bills").asString())
        .isEqualTo("aaa");
  }

  @Test
  void aCronThatIsReplacedAfterAnOutageFirstFiresAllThatItMissed() {
    runToTenPastTheMinute();
    send("reset", new Plan.Reset("* * * * *", "a", false));
    crowd(Instant.ofEpochMilli(cluster.time().trueMillis() + 49_000));
    stopFor(180_000);
    cluster.nodes().forEach(node -> node.setCosts(new Costs(500, 0, 0, 0)));
    assertThat(billsAfter(0)).isEqualTo("/");

    // A busy shard may have room for only one of them at each try.
    byte[] dearer = Json.write(new Plan.Reset("* * * * *", "b", false));
    int status = 429;
    for (int tries = 0; tries < 3 && status == 429; tries++) {
      status = ask(Request.invoke("plan", "p", "reset", dearer, "")).status();
    }

    assertThat(status).isEqualTo(200);
    assertThat(billsAfter(60_000)).isEqualTo("/aaa/b");
  }

  @Test
  void aCronIsNotReplacedWhileItsLateOccurrenceIsPaused() {
    leavePaused("* * * * *", 120_000);
    Plan.Reset dearer = new Plan.Reset("* * * * *", "b", false);
    assertThat(ask(Request.invoke("plan", "p", "reset", Json.write(dearer), "")).status())
        .isEqualTo(429);

    bills(Request.Pause.Verb.RESUME);
    send("reset", dearer);

    assertThat(billsAfter(60_000)).isEqualTo("/aa/b");
  }

  @Test
  void unlessItIsCancelledFirst() {
    leavePaused("* * * * *", 120_000);
    send("reset", new Plan.Reset("* * * * *", "a", true));
    bills(Request.Pause.Verb.RESUME);

    assertThat(billsAfter(60_000)).isEqualTo("//a");
  }

  @Test
  void aRandomCronThatIsSetAgainKeepsItsLateOccurrencesAndItsDraw() {
    leavePaused("0~59/2 * * * *", 240_000);
    Plan.Reset same = new Plan.Reset("0~59/2 * * * *", "a", false);
    assertThat(refusalOf("reset", same)).contains("paused");
    bills(Request.Pause.Verb.RESUME);

    for (int i = 0; i < 20; i++) {
      send("reset", same);
      cluster.time().runFor(60_000);
    }

    assertThat(billsOf("p")).matches("/aa(//a){10}|/aa(/a/){10}");
  }

  @ParameterizedTest
  @CsvSource({"cancel,aaa.", "delete,aaax", "replace,aaa/bb"})
  void anEndingWaitsForEarlierOccurrencesAmongManySchedules(String ending, String bills) {
    runToTenPastTheMinute();
    send("term", new Plan.Term(40, ending));
    stopFor(300_000);

    assertThat(billsAfter(10_000)).isEqualTo(bills);
  }

  @Test
  void aPauseReordersNoneOfManyOtherSchedules() {
    bills(Request.Pause.Verb.PAUSE);
    send("series", new Plan.Series());
    cluster.time().runFor(60_000);
    bills(Request.Pause.Verb.RESUME);

    assertThat(billsAfter(60_000).replace("a", "")).matches("0{10}1{10}2{10}3{10}");
  }

  @Test
  void noBillPassesAnEndingThatWaitsAmongManySchedules() {
    runToTenPastTheMinute();
    send("term", new Plan.Term(40, "cancel"));
    bills(Request.Pause.Verb.PAUSE);
    cluster.time().runFor(600_000);
    stopFor(0);
    bills(Request.Pause.Verb.RESUME);

    assertThat(billsAfter(30_000)).isEqualTo("aaa.");
  }

  @Test
  void anInvoiceSeesEarlierTicksAmongManySchedules() {
    runToTenPastTheMinute();
    send("term", new Plan.Term(40, "cancel"));
    send("meter", new Plan.Meter());
    stopFor(10_000);

    assertThat(billsAfter(5000)).startsWith("aaaaa.");
  }

  @Test
  void schedulesThatAClientSetsAgainKeepTheirLateOccurrences() {
    send("meter", new Plan.Meter());
    bills(Request.Pause.Verb.PAUSE);
    cluster.time().runFor(5700);
    assertThat(ask(Request.invoke("plan", "p", "meter", Json.write(new Plan.Meter()), "")).status())
        .isEqualTo(429);

    bills(Request.Pause.Verb.RESUME);
    send("meter", new Plan.Meter());

    assertThat(billsAfter(5700)).isEqualTo("aaaaa.aaaaa.");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void anIntervalIsSetAgainOnlyOnceItsPausedBillsHaveFired(boolean restart) {
    send("pace", new Plan.Pace(10, false));
    bills(Request.Pause.Verb.PAUSE);
    cluster.time().runFor(35_000);
    assertThat(refusalOf("pace", new Plan.Pace(100, false))).contains("paused");
    if (restart) {
      stopFor(0);
    }
    bills(Request.Pause.Verb.RESUME);
    send("pace", new Plan.Pace(100, false));

    assertThat(billsAfter(99_000)).isEqualTo("/aaa/");
    assertThat(billsAfter(2000)).isEqualTo("/aaa/a");
    assertThat(stalled()).doesNotContain("often");
  }

  @Test
  void aLateCronThatIsGivenOtherTimesKeepsItsBills() {
    leavePaused("* * * * *", 120_000);
    Plan.Reset slower = new Plan.Reset("*/2 * * * *", "a", false);
    assertThat(refusalOf("reset", slower)).contains("paused");
    stopFor(0);
    bills(Request.Pause.Verb.RESUME);
    send("reset", slower);

    assertThat(billsAfter(240_000)).isEqualTo("/aa/aa");
  }

  @Test
  void occurrencesThatThrewFireBeforeTheirIntervalIsSetAgain() {
    send("pace", new Plan.Pace(10, true));
    cluster.time().runFor(35_000);
    for (int i = 0; i < 300; i++) {
      assertThat(refusalOf("pace", new Plan.Pace(100, false))).contains("not yet");
    }

    send("mend", new Plan.Mend());
    send("pace", new Plan.Pace(100, false));

    assertThat(billsAfter(60_000)).isEqualTo("/aaa/");
  }

  @Test
  void aCancelDropsWhatARefusedTurnWaitedFor() {
    send("pace", new Plan.Pace(10, false));
    bills(Request.Pause.Verb.PAUSE);
    cluster.time().runFor(35_000);
    refusalOf("pace", new Plan.Pace(5, false));
    send("end", new Plan.End());
    bills(Request.Pause.Verb.RESUME);

    assertThat(billsAfter(60_000)).isEqualTo("/.");
    assertThat(stalled()).doesNotContain("often");
  }

  @Test
  void aLateFiringThatSetsItsIntervalAgainSkipsNoPeriod() {
    send("count", new Plan.Count(1));
    stopFor(55_000);

    assertThat(billsAfter(2000)).isEqualTo("123456");
  }

  @ParameterizedTest
  @CsvSource({"abc", "acb", "bac", "bca", "cab", "cba"})
  void anOccurrenceFiresBeforeAFiringOfTheSameTimeThatReplacesIt(String names) {
    send("tie", new Plan.Tie(List.of(names.split(""))));

    assertThat(billsAfter(20_000)).isEqualTo("a//");
    assertThat(billsAfter(30_000)).isEqualTo("a//bb");
  }

  @Test
  void firingsOfTheSameTimeThatReplaceEachOtherDoNotAllWait() {
    send("rearm", new Plan.Rearm());

    assertThat(billsAfter(35_000)).isEqualTo("rrrr");
  }

  @Test
  void aFiringDoesNotReplaceAnEarlierOccurrenceThatThrew() {
    send("pace", new Plan.Pace(10, true));
    send("repriceIn", new Plan.RepriceIn(25));
    assertThat(billsAfter(40_000)).isEqualTo("/");
    assertThat(stalled()).contains("waits for the schedule often");
    assertThat(refusalOf("repriceIn", new Plan.RepriceIn(1000))).contains("often", "not yet");

    send("mend", new Plan.Mend());

    assertThat(billsAfter(30_000)).isEqualTo("/aa/");
  }

  @ParameterizedTest
  @CsvSource({"x", "y"})
  void aPausedTimeOutFiresBeforeItIsRenewedWithAnyEvent(String price) {
    send("use", new Plan.Use("x"));
    bills(Request.Pause.Verb.PAUSE);
    cluster.time().runFor(40_000);
    assertThat(refusalOf("use", new Plan.Use(price))).contains("idle", "paused");
    bills(Request.Pause.Verb.RESUME);
    send("use", new Plan.Use(price));

    assertThat(billsAfter(60_000)).isEqualTo("/x/" + price);
  }

  @ParameterizedTest
  @CsvSource({"0", "40"})
  void aShortIntervalCanAlwaysBeSetAgain(int idleSchedules) {
    send("term", new Plan.Term(idleSchedules, "cancel"));
    for (int i = 0; i < 50; i++) {
      send("overload", new Plan.Overload());
      cluster.time().runFor(i % 7);
    }

    assertThat(billsAfter(0)).startsWith("aaa");
  }

  @ParameterizedTest
  @CsvSource({"outage", "pause"})
  void thousandsOfSchedulesKeepTheirOrderBesideAnInterval(String fault) {
    send("scatter", new Plan.Scatter());
    if (fault.equals("pause")) {
      bills(Request.Pause.Verb.PAUSE);
      cluster.time().runFor(12_000);
      bills(Request.Pause.Verb.RESUME);
    } else {
      stopFor(12_000);
    }

    assertThat(billsAfter(20_000))
        .startsWith(
            IntStream.range(0, 10)
                .mapToObj(second -> String.valueOf(second).repeat(200))
                .collect(joining("a")));
  }

  @ParameterizedTest
  @CsvSource({"0", "40"})
  void noBillPassesADeletionThatASagaPutsOff(int idleSchedules) {
    putEndingOff(idleSchedules);
    stopFor(60_000);
    assertThat(billsAfter(20_000)).isEqualTo("aaa");
    assertThat(stalled()).contains("waits for the schedule termination");

    ask(Request.signal("visit", "v", "over", Json.write(true)));

    assertThat(billsAfter(30_000)).isEqualTo("aaa+x");
    assertThat(stalled()).doesNotContain("termination");
  }

  @ParameterizedTest
  @CsvSource({"190,0", "250,0", "250,280000"})
  void aSignalPassesTheDeletionThatItsSagaPutsOff(int seconds, int outageMillis) {
    signalBehindADeletion(seconds, "v", false);
    if (outageMillis > 0) {
      stopFor(outageMillis);
    }

    String bills = billsAfter(300_000);

    OpenBug.expect(
        "The signal awaits the deletion, which awaits its saga",
        () -> assertThat(bills).isEqualTo("aaa!+x"),
        () -> {
          assertThat(bills).isEqualTo("aaa");
          assertThat(stalled()).contains("schedule finish");
        });
  }

  @ParameterizedTest
  @CsvSource({"190,w,false", "190,v,true"})
  void unlessItIsAnotherSagasOrItsTurnAlsoBills(int seconds, String visit, boolean bills) {
    signalBehindADeletion(seconds, visit, bills);

    assertThat(billsAfter(300_000)).isEqualTo("aaa");
    assertThat(billsOf("q")).isEmpty();
    assertThat(stalled()).contains("schedule finish");
  }

  @Test
  void aSingleBillBeforeThatSignalNeitherFiresNorHoldsIt() {
    signalBehindADeletion(250, "v", false);
    cluster.time().runFor(175_000);
    send("use", new Plan.Use("late"));

    String bills = billsAfter(200_000);

    OpenBug.expect(
        "The signal awaits the deletion, which awaits its saga",
        () -> assertThat(bills).isEqualTo("aaa/!+x"),
        () -> assertThat(bills).isEqualTo("aaa/"));
  }

  @Test
  void aSignalWaitsIfItsTurnWouldCancelTheDeletion() {
    runToTenPastTheMinute();
    send("term", new Plan.Term(0, "delete"), "reprieved");
    ask(Request.start("visit", "v", Json.write("reprieved"), 0));
    send("signalIn", new Plan.SignalIn(190, "v", false), "reprieved");
    cluster.time().runFor(300_000);

    assertThat(billsOf("reprieved")).isEqualTo("aaa");
  }

  private void signalBehindADeletion(int seconds, String visit, boolean bills) {
    ask(Request.start("visit", "w", Json.write("q"), 0));
    runToTenPastTheMinute();
    send("term", new Plan.Term(0, "delete"));
    ask(Request.start("visit", "v", Json.write("p"), 0));
    send("signalIn", new Plan.SignalIn(seconds, visit, bills));
  }

  @Test
  void aClientDoesNotReplaceADeletionThatIsPutOff() {
    putEndingOff(0);
    assertThat(refusalOf("term", new Plan.Term(0, "cancel"))).contains("can't be deleted");

    ask(Request.signal("visit", "v", "over", Json.write(true)));

    assertThat(billsAfter(30_000)).isEqualTo("aaa+x");
  }

  @Test
  void aStepWaitsForADeletionUntilItsSagaIsUndone() {
    putEndingOff(0);
    ask(Request.signal("visit", "v", "over", Json.write(false)));

    assertThat(billsAfter(10_000)).isEqualTo("aaa");
    assertThat(stalled()).contains("cancels the schedule before it sets it");
    assertThat(billsAfter(150_000)).isEqualTo("aaa-aaax");
  }

  @Test
  void anUndoMovesTheDeletionThatWaitsForItAndTheBillsBehindThatFire() {
    putEndingOff(0);
    ask(Request.cancel("visit", "v"));

    assertThat(billsAfter(100_000)).isEqualTo("aaa-aaax");
  }

  @Test
  void anUndoDropsNoBillBehindThatDeletionUnlessItCancelsThem() {
    runToTenPastTheMinute();
    send("term", new Plan.Term(0, "delete"), "repriced");
    ask(Request.start("visit", "v", Json.write("repriced"), 0));
    cluster.time().runFor(300_000);
    ask(Request.cancel("visit", "v"));
    cluster.time().runFor(100_000);
    assertThat(billsOf("repriced")).isEqualTo("aaa");
    assertThat(stalled()).contains("undo of hold", "cancels the schedule before it sets it");

    send("waive", new Plan.Waive(), "repriced");
    cluster.time().runFor(100_000);

    assertThat(billsOf("repriced")).matches("aaa\\?-b+x");
    assertThat(stalled()).doesNotContain("hold");
  }

  @Test
  void anUndoThatSetsThoseBillsAgainEndsByItself() {
    runToTenPastTheMinute();
    send("term", new Plan.Term(0, "delete"), "repriced");
    ask(Request.start("visit", "v", Json.write("repriced"), 0));
    cluster.time().runFor(300_000);
    ask(Request.cancel("visit", "v"));
    cluster.time().runFor(300_000);

    OpenBug.expect(
        "It awaits the bills, which await the deletion, which awaits it",
        () -> assertThat(billsOf("repriced")).matches("aaaa+-b+x"),
        () -> assertThat(stalled()).contains("undo of hold"));
  }

  private void putEndingOff(int idleSchedules) {
    runToTenPastTheMinute();
    send("term", new Plan.Term(idleSchedules, "delete"));
    ask(Request.start("visit", "v", Json.write("p"), 0));
    cluster.time().runFor(300_000);
  }

  @Test
  void aLateOccurrenceThatThrewFiresBeforeItsCronIsReplaced() {
    leaveOneLate("a");
    refusalOf("choose", new Plan.Choose("b", false));
    send("mend", new Plan.Mend());
    send("choose", new Plan.Choose("b", false));

    assertThat(billsAfter(120_000)).isEqualTo("abb");
  }

  @Test
  void anIntervalThatCanNotKeepUpIsNotPassed() {
    List<String> plans = List.of("p", "q", "r", "s", "t", "u");
    plans.forEach(plan -> send("overload", new Plan.Overload(), plan));
    cluster.nodes().forEach(node -> node.setCosts(new Costs(500, 0, 0, 0)));
    cluster.time().runFor(5000);
    assertThat(billsOf("p")).as("while the overload lasts").contains(".");
    cluster.nodes().forEach(node -> node.setCosts(new Costs(0, 0, 0, 0)));
    cluster.time().runFor(2000);

    assertThat(plans)
        .allSatisfy(plan -> assertThat(billsOf(plan).indexOf('.')).isBetween(2999, 3000))
        .allSatisfy(plan -> assertThat(billsOf(plan)).containsOnlyOnce("."));
  }

  @Test
  void anIntervalIsNotPassedBehindAnotherObjectsBurst() {
    crowd(Instant.ofEpochMilli(cluster.time().trueMillis() + 3000));
    send("meter", new Plan.Meter());
    cluster.nodes().forEach(node -> node.setCosts(new Costs(1000, 0, 0, 0)));

    assertThat(billsAfter(30_000)).startsWith("aaaaa.");
  }

  @Test
  void aPausedScheduleHoldsLaterOnesThroughARestartAndTheyAreListed() {
    send("meter", new Plan.Meter());
    bills(Request.Pause.Verb.PAUSE);
    cluster.time().runFor(2000);
    stopFor(0);

    assertThat(billsAfter(20_000)).isEmpty();
    assertThat(stalled()).contains("invoice", "waits for the schedule tick");

    bills(Request.Pause.Verb.RESUME);

    assertThat(billsAfter(60_000)).startsWith("aaaaa.");
    assertThat(stalled()).doesNotContain("invoice");
  }

  @ParameterizedTest
  @CsvSource({"bill", "end"})
  void aPauseChangesNoBill(String handler) {
    send("rent", new Plan.Rent());
    ask(new Request.Pause(0, Request.Pause.Verb.PAUSE, "plan", handler));
    assertThat(billsAfter(100_000)).doesNotContain(".");
    ask(new Request.Pause(0, Request.Pause.Verb.RESUME, "plan", handler));

    assertThat(billsAfter(60_000)).isEqualTo("aabaaba.");
  }

  @Test
  void cancellingDropsLateOccurrences() {
    leaveOneLate("a");
    send("end", new Plan.End());

    assertThat(billsAfter(120_000)).isEqualTo(".");
  }

  /** Sets 9,000 schedules, on so many objects that none is passed over as a backlog. */
  private void crowd(Instant at) {
    byte[] body = Json.write(new Plan.Crowd(at));
    List<Request> calls = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      calls.add(Request.invoke("plan", "q" + i, "crowd", body, ""));
    }
    List<Response> answers = new ArrayList<>();
    cluster.node(0).submit(calls, answers::addAll);
    cluster.time().runUntil(() -> !answers.isEmpty(), 1000);
    assertThat(answers).hasSameSizeAs(calls).allMatch(answer -> answer.status() == 200);
  }

  private void leaveOneLate(String price) {
    runToTenPastTheMinute();
    send("choose", new Plan.Choose(price, true));
    cluster.time().runFor(60_000);
  }

  private void leavePaused(String cron, long millis) {
    runToTenPastTheMinute();
    send("reset", new Plan.Reset(cron, "a", false));
    bills(Request.Pause.Verb.PAUSE);
    cluster.time().runFor(millis);
  }

  private void bills(Request.Pause.Verb verb) {
    assertThat(ask(new Request.Pause(0, verb, "plan", "bill")).status()).isEqualTo(200);
  }

  private String stalled() {
    return Json.tree(ask(new Request.ListStalled(0, "", 100)).body()).toString();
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
    return billsOf("p");
  }

  private String billsOf(String plan) {
    return Json.tree(ask(Request.read("plan", plan)).body()).at("/state/bills").asString();
  }

  private void send(String handler, Event<Plan> event) {
    send(handler, event, "p");
  }

  private void send(String handler, Event<Plan> event, String plan) {
    assertThat(ask(Request.invoke("plan", plan, handler, Json.write(event), "")).status())
        .isEqualTo(200);
  }

  /** The reason for the 429 that the call must get. */
  private String refusalOf(String handler, Event<Plan> event) {
    Response answer = ask(Request.invoke("plan", "p", handler, Json.write(event), ""));
    assertThat(answer.status()).isEqualTo(429);
    return new String(answer.body(), UTF_8);
  }

  private Response ask(Request request) {
    cluster.time().runUntil(cluster::healthy, 60_000);
    return cluster.ask(cluster.node(0), request);
  }
}
