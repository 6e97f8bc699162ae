package dev.skald.verify.bench;

import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.figures.Timeline;
import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Call;
import dev.skald.verify.http.Pause;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Engine;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Keys;
import dev.skald.verify.load.Pestering;
import dev.skald.verify.trial.Trial;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Part of the application misbehaves, and checkouts that have nothing to do with it must go on. */
@Command(
    name = "trouble",
    description = "5,000 checkouts a second beside code that is slow, hangs, throws or floods.")
public final class Trouble extends Scenario {
  private static final int RATE = 5000;

  /** The checkouts have no target until the trouble has lasted this long. */
  private static final int GRACE_SECONDS = 10;

  private static final int MEASURED_SECONDS = 15;
  private static final int ENTRIES_A_CALL = 2000;

  /** One kind of trouble. The last three are not the application's fault, and are for mixing in. */
  enum Kind {
    SLOW_CALLS("nuisance/spin"),
    SLOW_SCHEDULE("nuisance/spin"),
    SLOW_ACTIONS("sluggard/dawdle"),
    HANGS("nuisance/hang"),
    THROWING_EVENTS("This handler always fails"),
    EVENT_CYCLE("nuisance/breed"),
    BIG_COLLECTION("nuisance/queue"),
    HOT_ITEM(""),
    REMINDERS(""),
    KILL("");

    /** What the metrics or the list of stalled work must say. */
    private final String culprit;

    Kind(String culprit) {
      this.culprit = culprit;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Parameters(
      arity = "1..*",
      paramLabel = "KIND",
      description = "Any of these, which all begin together: ${COMPLETION-CANDIDATES}.")
  private List<Kind> kinds = new ArrayList<>();

  private final List<Consumer<Scorecard>> ownScores = new ArrayList<>();

  @Override
  List<String> prepare() {
    return List.of("--app", "nuisance=true");
  }

  @Override
  void drive(Trial trial) {
    warmUp(trial, scaled(RATE), openShop(trial));
    if (kinds.contains(Kind.BIG_COLLECTION)) {
      say(trial, "filling two collections");
      fill(trial, "doomed", scaled(3_000_000));
      fill(trial, "queue", scaled(1_000_000));
    }
    int from = kinds.contains(Kind.REMINDERS) ? setReminders(trial) : trial.nextSecond();
    mark(trial, "trouble");
    kinds.forEach(kind -> begin(trial, kind, from));
    trial.awaitSecond(from + GRACE_SECONDS);
    Span span = new Span(from + GRACE_SECONDS, from + GRACE_SECONDS + MEASURED_SECONDS);
    StringBuilder evidence = new StringBuilder();
    for (int second = span.from(); second < span.to(); second += 3) {
      trial.awaitSecond(second);
      evidence.append(evidence(trial));
    }
    trial.awaitSecond(span.to());
    if (kinds.contains(Kind.EVENT_CYCLE)) {
      pauseTheCycle(trial);
    }
    trial.drain();
    trial.mend();
    afterAudit(
        card -> {
          Series checkouts = trial.timeline().series("checkout");
          card.heading("Checkouts, from %d s after %s began".formatted(GRACE_SECONDS, kinds));
          scoreSteady(card, checkouts, span, P99_MILLIS);
          card.figure(
              "p99 before that", checkouts.waitMillis(new Span(from, span.from()), 99), "ms");
          card.figure(
              "p99 with no trouble", checkouts.waitMillis(new Span(from - 3, from), 99), "ms");
          card.atMost(
              "a node's memory", trial.usage().peakMebibytes(span), "MiB", memoryMebibytes());
          card.heading("The trouble");
          for (Kind kind : kinds) {
            if (!kind.culprit.isEmpty()) {
              int named = evidence.indexOf(kind.culprit) < 0 ? 0 : 1;
              card.atLeast("the nodes name the cause of " + kind, named, "", 1);
            }
          }
          ownScores.forEach(score -> score.accept(card));
        });
  }

  private void begin(Trial trial, Kind kind, int from) {
    Engine engine = trial.engine();
    switch (kind) {
      case SLOW_CALLS -> pester(trial, kind, 20, i -> call("slow", "spin", "{\"millis\":100}"));
      case SLOW_SCHEDULE -> insist(trial, call("timed", "repeat", "{\"millis\":400}"));
      case SLOW_ACTIONS ->
          pester(trial, kind, 2, i -> call("d" + i, "delegate", "{\"count\":20,\"millis\":100}"));
      case HANGS -> {
        pester(trial, kind, 30, i -> call("h" + i, "hang", "{}"));
        ownScores.add(
            card -> card.atMost("abandoned threads", Insight.abandonedThreads(trial), "", 60));
      }
      case THROWING_EVENTS -> {
        int calls = scaled(6000);
        Pestering sprays = new Pestering(i -> call("s" + i, "spray", "{\"count\":100}"));
        Engine.Flow flow = engine.atRate(calls / (double) GRACE_SECONDS, sprays);
        Thread.ofVirtual().start(() -> stopAfterGrace(flow));
        ownScores.add(card -> card.note("calls that each send 100 events: " + sprays.statuses()));
      }
      case EVENT_CYCLE -> {
        insist(trial, call("breeder-0", "breed", "{\"seed\":1}"));
        ownScores.add(
            card -> {
              double grown =
                  trial.usage().diskBytes(from + GRACE_SECONDS + MEASURED_SECONDS)
                      - trial.usage().diskBytes(from);
              card.figure("a node's disk grew, with the checkouts", grown / (1 << 20), "MiB");
            });
      }
      case BIG_COLLECTION -> {
        Pestering takes = pester(trial, kind, 200, i -> call("queue", "take", "{\"count\":100}"));
        ownScores.add(
            card -> card.atMost("pages that failed", takes.statuses().getOrDefault(500, 0), "", 0));
        // The deletion is brief, so it waits for the measured seconds.
        Thread.ofVirtual().start(() -> vanishAfterGrace(trial));
      }
      case HOT_ITEM ->
          engine.atRate(
              scaled(5000),
              new Checkouts(Keys.skewed(scaled(Checkouts.CUSTOMERS), 0.5), Keys.only(0))
                  .lines(1)
                  .failing(0.158, 0.05)
                  .label("hot item"));
      case REMINDERS ->
          ownScores.add(
              card -> {
                Series fired = trial.timeline().series(Timeline.FIRED);
                Span due = new Span(from + GRACE_SECONDS, from + GRACE_SECONDS + 1);
                card.atMost(
                    "the last reminder fired after",
                    fired.finishedWaitMillis(due, 100) / 1000,
                    "s",
                    10);
              });
      case KILL -> trial.cluster().node(0).kill();
    }
  }

  private static void stopAfterGrace(Engine.Flow flow) {
    Pause.seconds(GRACE_SECONDS);
    flow.stop();
  }

  private static void vanishAfterGrace(Trial trial) {
    Pause.seconds(GRACE_SECONDS);
    insist(trial, call("doomed", "vanish", "{}"));
  }

  /** They fall due as the measured seconds begin. Gives the second at which the trouble should. */
  private int setReminders(Trial trial) {
    int from = trial.nextSecond() + 10;
    long dueAt = trial.engine().epochMillis() + (from + GRACE_SECONDS) * 1000L;
    Jobs.callEach(trial.engine(), Calls.Kind.REMIND, 0, scaled(500_000), dueAt);
    return trial.awaitSecond(from);
  }

  private Pestering pester(Trial trial, Kind kind, double rate, IntFunction<Call> calls) {
    Pestering job = new Pestering(calls);
    trial.engine().atRate(rate, job);
    ownScores.add(card -> card.note(kind + ", answers by status: " + job.statuses()));
    return job;
  }

  private static void fill(Trial trial, String key, int entries) {
    for (int first = 0; first < entries; first += ENTRIES_A_CALL) {
      insist(
          trial, call(key, "fill", "{\"first\":%d,\"count\":%d}".formatted(first, ENTRIES_A_CALL)));
    }
  }

  private void pauseTheCycle(Trial trial) {
    mark(trial, "pause");
    trial.cluster().skald("pause", List.of("nuisance", "breed"));
    long before = breederTurns(trial);
    Pause.seconds(2);
    long turns = breederTurns(trial) - before;
    ownScores.add(
        card -> card.atMost("the cycle's turns once it is paused", (double) turns, "", 0));
  }

  private static long breederTurns(Trial trial) {
    long turns = 0;
    for (int key = 0; key < 100; key++) {
      turns +=
          insist(trial, Call.get("/v1/objects/nuisance/breeder-" + key))
              .json()
              .at("/state/turns")
              .asLong();
    }
    return turns;
  }

  private static String evidence(Trial trial) {
    return String.join("", Insight.metrics(trial).stream().map(Trouble::namingLines).toList())
        + Insight.hotObjects(trial)
        + insist(trial, Call.get("/v1/admin/stalled")).text();
  }

  private static String namingLines(String metrics) {
    return String.join("", metrics.lines().filter(line -> line.contains("restrained")).toList());
  }

  private static Call call(String key, String handler, String body) {
    return Call.post("/v1/objects/nuisance/" + key + "/" + handler, body);
  }

  /** Repeats a request that does no harm twice, until it succeeds. It avoids the node that dies. */
  private static Answer insist(Trial trial, Call call) {
    for (int tries = 0; tries < 100; tries++) {
      Answer answer = trial.cluster().admin().send(1, call);
      if (answer.status() == 200) {
        return answer;
      }
      Pause.seconds(0.1);
    }
    throw new IllegalStateException(call.path() + " keeps failing");
  }

  @Override
  List<String> plotted() {
    return List.of("checkout");
  }
}
