package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Outcome;
import dev.skald.api.Recurrence;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.state.Table;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A saga's id and a call's name are used once, for ever. */
class UsedOnceTest {
  private static final Duration EXPIRY = Duration.ofHours(31);

  /** It keeps what was paid under each key. */
  record Bank(Map<String, String> paid) {
    record Pay(String name) implements ExternalStep<Bank, String> {
      @Override
      public @Nullable String callName() {
        return name.equals("nameless") ? null : name;
      }

      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        bank.paid.put(attempt.idempotencyKey(), name);
        return CompletableFuture.completedStage("ok");
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String result, Attempt attempt) {
        return new Pay("undo of " + name).run(bank, attempt);
      }
    }
  }

  record Payees(List<String> names) {}

  private static final Saga<Payees, Integer> PAY =
      Saga.of(
          "pay",
          Payees.class,
          plan -> plan.each("pay", Payees::names, Bank.Pay::new).map(List::size));

  record Desk(List<String> heard) {
    @Exposed
    record Begin(String id) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.start(PAY, id, new Payees(List.of("ann")), new Ended());
        return desk;
      }
    }

    record Ended() implements Callback<Desk, Integer> {
      @Override
      public Desk apply(Desk desk, Outcome<Integer> outcome, Turn<Desk> turn) {
        return desk.hearing(outcome);
      }
    }

    @Exposed
    record Order(String name, boolean withCallback) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) throws Refusal {
        if (withCallback) {
          turn.call(new Bank.Pay(name), new Paid());
        } else {
          turn.call(new Bank.Pay(name));
        }
        if (turn.key().equals("closed") && desk.heard.isEmpty()) {
          throw new Refusal("closed");
        }
        return desk;
      }
    }

    record Paid() implements Callback<Desk, String> {
      @Override
      public Desk apply(Desk desk, Outcome<String> outcome, Turn<Desk> turn) {
        return desk.hearing(outcome);
      }
    }

    @Exposed
    record Delete() implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.delete();
        return desk;
      }
    }

    @Exposed
    record Subscribe(Instant once) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.schedule("once", once, new Due());
        turn.schedule("hourly", Recurrence.cron("0 * * * *", ZoneOffset.UTC), new Due());
        return desk;
      }
    }

    @Exposed
    record Due() implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.call(new Bank.Pay(turn.dueAt().toString()));
        return desk;
      }
    }

    Desk hearing(Outcome<?> outcome) {
      String word = outcome instanceof Outcome.Refused<?>(String reason) ? reason : "done";
      return new Desk(Stream.concat(heard.stream(), Stream.of(word)).toList());
    }
  }

  private final Map<String, String> paid = new LinkedHashMap<>();
  private final App app =
      App.named("bank")
          .object("desk", new Desk(List.of()))
          .saga(PAY)
          .service(
              Service.of("bank", Bank.class, new Bank(paid)).withKeyLifetime(Duration.ofHours(3)));

  @Test
  void anIdGets410AfterTheRetentionThroughASplitAndARestore() throws IOException {
    Cluster cluster = start(null);
    List<String> ids = IntStream.range(0, 8).mapToObj(i -> "customer-" + i).toList();
    ids.forEach(id -> cluster.ask(cluster.node(0), pay(id, "ann")));
    new Reshaper(cluster).split(cluster.topology().shardOf(0));
    cluster.time().runFor(10_000);
    assertThat(cluster.leaders()).hasSize(2);
    new Pace(cluster).advance(EXPIRY);

    assertGone(cluster, ids);
    assertGone(start(new Snapshot.Taker(cluster).take(), cluster), ids);
    assertThat(paid).hasSize(ids.size());
    // A store shows the split only from its next checkpoint on.
    cluster
        .leaders()
        .forEach(
            (shard, leader) ->
                cluster
                    .time()
                    .runUntil(
                        () -> cluster.node(0).disk().position(shard).index() >= leader.applied(),
                        60_000));
    assertThat(cluster.topology().shards())
        .flatMap(shard -> cluster.node(0).disk().rows(shard.id()).keySet())
        .filteredOn(key -> key[0] == Table.USED_NAME.id())
        .hasSize(ids.size())
        .noneMatch(key -> new String(key, ISO_8859_1).contains("customer"));
  }

  private static void assertGone(Cluster cluster, List<String> ids) {
    for (String id : ids) {
      for (Request request :
          List.of(
              pay(id, "ann"),
              pay(id, "bob"),
              Request.inspect("pay", id),
              Request.cancel("pay", id),
              Request.signal("pay", id, "go", Json.write(true)),
              Request.journal("pay", id, "", 1))) {
        Response answer = cluster.ask(cluster.node(0), request);
        assertThat(answer.status()).as("%s", request).isEqualTo(410);
        assertThat(answer.body()).asString().contains("already ran");
      }
    }
    assertThat(cluster.ask(cluster.node(0), Request.inspect("pay", "other")).status())
        .isEqualTo(404);
  }

  @Test
  void aStartThatIsTurnedAwayLeavesItsIdFree() {
    Cluster cluster = start(null);
    Request malformed = Request.start("pay", "p", Json.write(Map.of("names", 7)), 0);

    assertThat(cluster.ask(cluster.node(0), malformed).status()).isEqualTo(400);
    assertThat(cluster.ask(cluster.node(0), pay("p", "ann")).status()).isEqualTo(200);
  }

  @Test
  void aHandlerHearsThatItsSagaAlreadyRan() throws Refusal {
    Sim sim = Sim.of(app);
    for (int day = 0; day < 2; day++) {
      sim.send(new Desk.Begin("daily"), "d");
      sim.advance(EXPIRY);
    }

    assertThat(sim.state(Desk.class, "d").heard)
        .hasSize(2)
        .last()
        .asString()
        .contains("already ran");
    assertThat(paid).hasSize(1);
    assertThatThrownBy(() -> sim.start(PAY, "daily", new Payees(List.of())))
        .hasMessageContaining("already ran");
  }

  @Test
  void anObjectUsesANameOnceThoughItIsDeleted() throws Refusal {
    Sim sim = Sim.of(app);
    sim.send(new Desk.Order("rent", true), "d");
    sim.settle();
    sim.send(new Desk.Delete(), "d");
    sim.advance(EXPIRY);
    sim.send(new Desk.Order("rent", true), "d");
    sim.send(new Desk.Order("rent", true), "another desk");
    sim.settle();

    assertThat(sim.state(Desk.class, "d").heard)
        .containsExactly("a call with its name was already made");
    assertThat(paid.values()).containsExactly("rent", "rent");
  }

  @Test
  void aSecondUseWithNoCallbackIsListedAndNoOperatorCanHaveItSent() {
    Cluster cluster = start(null);
    for (int i = 0; i < 2; i++) {
      cluster.ask(
          cluster.node(0),
          Request.invoke("desk", "d", "order", Json.write(new Desk.Order("rent", false)), ""));
    }
    cluster.time().runFor(1000);
    var listed = Json.tree(cluster.ask(cluster.node(0), new Request.ListStalled(0, "", 10)).body());
    assertThat(listed.findValue("reason").asString()).contains("its name was already made");
    assertThat(paid).hasSize(1);

    byte[] repeat = Json.write(Map.of("applied", false, "repeat", true));
    Request resolve = Request.resolve("desk", "d", listed.findValue("call").asString(), repeat);
    assertThat(cluster.ask(cluster.node(0), resolve).status()).isEqualTo(409);
    cluster.time().runFor(1000);
    assertThat(paid).hasSize(1);
  }

  @Test
  void aRefusedTurnLeavesItsNamesFree() throws Refusal {
    Sim sim = Sim.of(app);
    assertThatThrownBy(() -> sim.send(new Desk.Order("rent", true), "closed"))
        .isInstanceOf(Refusal.class);
    sim.send(new Desk.Begin("opening"), "closed");
    sim.settle();
    sim.send(new Desk.Order("rent", true), "closed");
    sim.settle();

    assertThat(paid.values()).containsExactly("ann", "rent");
  }

  @Test
  void aStepWithOneNameTwiceSendsNothing() {
    SagaRun<Integer> run = Sim.of(app).start(PAY, "p", new Payees(List.of("ann", "bob", "ann")));

    assertThat(run.await()).isEqualTo(SagaRun.Status.COMPENSATED);
    assertThat(run.reason()).contains("have the name ann");
    assertThat(paid).isEmpty();
  }

  @Test
  void callsWithoutNamesHaveShortKeysOfTheirOwn() throws Refusal {
    Sim sim = Sim.of(app);
    sim.start(PAY, "p", new Payees(List.of("nameless", "nameless"))).await();
    sim.send(new Desk.Order("nameless", false), "d");
    sim.send(new Desk.Order("nameless", false), "d");
    sim.settle();

    assertThat(paid.keySet()).hasSize(4).allMatch(key -> key.matches("[0-9a-f]{24}-0"));
  }

  @Test
  void aScheduleKnowsWhenItWasDueHoweverLateItFires() throws Refusal {
    Sim sim = Sim.of(app);
    Instant past = sim.now().minus(Duration.ofDays(1)).truncatedTo(ChronoUnit.DAYS);
    sim.send(new Desk.Subscribe(past), "d");
    sim.advance(Duration.ofMinutes(150));

    assertThat(paid.values())
        .containsExactly(past.toString(), "2030-01-01T01:00:00Z", "2030-01-01T02:00:00Z");
    assertThatThrownBy(() -> sim.send(new Desk.Due(), "d"))
        .hasStackTraceContaining("has a due time");
  }

  private static Request pay(String id, String name) {
    return Request.start("pay", id, Json.write(new Payees(List.of(name))), 5000);
  }

  private Cluster start(Snapshot backup, Cluster old) {
    Cluster cluster = start(backup);
    cluster.time().skip(old.time().trueMillis() - cluster.time().trueMillis());
    return cluster;
  }

  private Cluster start(@Nullable Snapshot backup) {
    Cluster cluster =
        new Cluster(
            app, new Layout(3, 1, 1, Settings.DEFAULT), backup == null ? 1 : 2, null, backup);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
    return cluster;
  }
}
