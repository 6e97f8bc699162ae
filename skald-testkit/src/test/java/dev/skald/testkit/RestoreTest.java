package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Outcome;
import dev.skald.api.Recurrence;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Retry;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.api.Work;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.frame.Frames;
import dev.skald.core.host.RestoreCheck;
import dev.skald.core.port.Settings;
import dev.skald.core.port.Store;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.deploy.Schema;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Format;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.SecondLook;
import dev.skald.testkit.cluster.Snapshot;
import dev.skald.testkit.storage.Exports;
import dev.skald.testkit.storage.SimStorage;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The idempotency keys that a service sees, before and after a restore. */
class RestoreTest {
  private static final Duration RETENTION = Settings.DEFAULT.retention();
  private static final Saga<Boolean, String> BUY =
      Saga.of(
          "buy",
          Boolean.class,
          plan -> {
            plan.awaitSignal("go", Boolean.class, Duration.ofMinutes(1));
            return plan.step("pay", (input, done) -> new Till.Pay());
          });

  private static final Saga<Boolean, String> LINGER =
      Saga.of(
          "linger",
          Boolean.class,
          plan -> {
            plan.step("authorize", (input, done) -> new Till.Pay());
            plan.awaitSignalOrContinue("go", Boolean.class, Duration.ofMinutes(15));
            plan.awaitSignalOrContinue(
                "skipped", (input, done) -> false, Boolean.class, Duration.ofMinutes(15));
            return plan.step("capture", (input, done) -> new Till.Pay());
          });

  /** Only the first visitor is greeted. */
  private static final Saga<Boolean, String> VISIT =
      Saga.of(
          "visit",
          Boolean.class,
          plan -> {
            var number = plan.step("count", (input, done) -> new Door.Count().to("side"));
            plan.stepIf(
                "greet",
                (input, done) -> done.get(number) == 0,
                (input, done) -> new Door.Count().to("hall"));
            return plan.step("pay", (input, done) -> new Till.Pay());
          });

  private static final Saga<Basket, Integer> SCAN =
      Saga.of(
          "scan",
          Basket.class,
          plan ->
              plan.each("items", in -> List.copyOf(in.items()), Till.Scan::new).map(List::size));

  /** As {@link #VISIT}, but its call comes from a step's handler. */
  private static final Saga<Boolean, Void> CALL_BY =
      Saga.of(
          "callBy",
          Boolean.class,
          plan -> {
            var number = plan.step("count", (input, done) -> new Door.Count().to("side"));
            plan.stepIf(
                "greet",
                (input, done) -> done.get(number) == 0,
                (input, done) -> new Door.Count().to("hall"));
            return plan.step("knock", (input, done) -> new Door.Knock(done.id()).to("back"));
          });

  private static final Saga<Basket, Boolean> ROUND =
      Saga.of(
          "round",
          Basket.class,
          plan -> {
            plan.each(
                "doors",
                in -> in.items().stream().flatMap(door -> Stream.of(door + 1, door + 2)).toList(),
                knock -> new Door.Knock(knock).to(knock.substring(0, 1)));
            return plan.awaitSignal("go", Boolean.class, Duration.ofMinutes(1));
          });

  private static final Saga<Basket, Integer> COUNT_AND_SCAN =
      Saga.of(
          "countAndScan",
          Basket.class,
          plan -> {
            var number = plan.step("count", (in, done) -> new Door.Count().to("side"));
            return plan.all(
                    "items",
                    (in, done) ->
                        in.items().stream()
                            .<Work<String>>map(item -> new Till.Scan(item + done.get(number)))
                            .toList())
                .map(List::size);
          });

  /** It answers with its troubles in turn, and then applies every call. */
  record Till(List<String> keys, Queue<Exception> troubles) {
    record Pay() implements ExternalStep<Till, String> {
      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        return till.note(attempt);
      }

      @Override
      public CompletionStage<?> undo(Till till, String result, Attempt attempt) {
        return till.note(attempt);
      }
    }

    record Scan(String item) implements ExternalStep<Till, String> {
      @Override
      public @Nullable String callName() {
        return item.equals("nameless") ? null : item;
      }

      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        till.keys.add(item + " under " + attempt.idempotencyKey());
        return CompletableFuture.completedStage("ok");
      }

      @Override
      public CompletionStage<?> undo(Till till, String result, Attempt attempt) {
        return till.note(attempt);
      }
    }

    record Frank(String callName) implements Action<Till, Integer> {
      @Override
      public CompletionStage<Integer> run(Till till, Attempt attempt) {
        Http.Request request = Http.post(URI.create("http://post.test/"), this);
        return attempt.http(request.header("Idempotency-Key", "drawn"), Http.Response::status);
      }
    }

    /** It has no name. */
    record Buzz() implements Action<Till, String> {
      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        return till.note(attempt);
      }
    }

    record Ring(String callName) implements Action<Till, String> {
      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        return till.note(attempt);
      }
    }

    record Weigh(String item) implements Action<Till, String> {
      @Override
      public String callName() {
        return item;
      }

      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        return new Scan(item).run(till, attempt);
      }
    }

    /** It succeeds at its second attempt, some minutes after its first. */
    record Peek(String callName) implements Action<Till, String> {
      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        return attempt.number() == 1
            ? CompletableFuture.failedStage(new IOException("not yet"))
            : till.note(attempt);
      }

      @Override
      public Retry retry(Retry usual) {
        return new Retry(Duration.ofMinutes(5), Duration.ofMinutes(5), usual.timeout());
      }
    }

    /** No service answers at its host, so it never leaves. */
    record Post() implements HttpAction<Till, String> {
      @Override
      public Http.Request request(Till till, Attempt attempt) {
        return Http.post(URI.create("http://post.test/"), this);
      }

      @Override
      public String read(Http.Response answer) throws Refusal {
        throw new Refusal("bad token");
      }

      @Override
      public Retry retry(Retry usual) {
        return new Retry(Duration.ofHours(1), Duration.ofHours(1), usual.timeout());
      }
    }

    CompletionStage<String> note(Attempt attempt) {
      keys.add(attempt.idempotencyKey());
      Exception trouble = troubles.poll();
      return trouble == null
          ? CompletableFuture.completedStage("ok")
          : CompletableFuture.failedStage(trouble);
    }
  }

  record Door(int rings) {
    @Exposed
    record Press(String id) implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        if (door.rings == 0) {
          turn.cancel("silence");
        }
        turn.call(new Till.Ring(id + "/1"));
        turn.call(new Till.Ring(id + "/2"));
        return new Door(door.rings + 2);
      }
    }

    @Exposed
    record Write() implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.call(new Till.Post());
        return door;
      }
    }

    /** Its callback makes a second call. */
    record Knock(String name) implements Step<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.call(new Till.Ring(name), new Rung(name + "/rung"));
        return door;
      }

      @Override
      public Door undo(Door door, Turn<Door> turn) {
        turn.call(new Till.Ring(name + "/undo"));
        return door;
      }
    }

    record Rung(String name) implements Callback<Door, String> {
      @Override
      public Door apply(Door door, Outcome<String> outcome, Turn<Door> turn) {
        turn.call(new Till.Ring(name));
        return door;
      }
    }

    /** Its call, its callback's and that of the event which that sends have no names. */
    @Exposed
    record Mumble() implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.call(new Till.Buzz(), new Mumbled());
        return door;
      }
    }

    record Mumbled() implements Callback<Door, String> {
      @Override
      public Door apply(Door door, Outcome<String> outcome, Turn<Door> turn) {
        turn.call(new Till.Buzz());
        turn.send(new Echo(), "next door");
        return door;
      }
    }

    @Exposed
    record EchoIn(int seconds) implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.schedule("echo", turn.now().plusSeconds(seconds), new Echo());
        return door;
      }
    }

    @Exposed
    record Subscribe() implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.schedule("bill", Recurrence.every(Duration.ofMinutes(10)), new Bill());
        return door;
      }
    }

    record Bill() implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.call(new Till.Ring(turn.dueAt().toString()));
        return door;
      }
    }

    @Exposed
    record Stamp() implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.call(new Till.Frank("first class"));
        return door;
      }
    }

    record Echo() implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.call(new Till.Buzz());
        return door;
      }
    }

    record Heard(String name) implements Callback<Door, Void> {
      @Override
      public Door apply(Door door, Outcome<Void> outcome, Turn<Door> turn) {
        turn.call(new Till.Ring(name));
        return door;
      }
    }

    /** Each of its five callbacks makes a call. */
    @Exposed
    record Order() implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.start(BUY, "ordered", true, new Rung("start 1"));
        turn.start(BUY, "ordered", true, new Rung("start 2"));
        turn.signal(BUY, "ordered", "go", true, new Heard("go 1"));
        turn.signal(BUY, "ordered", "go", true, new Heard("go 2"));
        turn.cancel(BUY, "absent", new Heard("cancel"));
        return door;
      }
    }

    @Exposed
    record Visit(String guest) implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.start(VISIT, "visitor", true, new Rung(guest));
        return door;
      }
    }

    /** Its call's callback starts a saga and sends a cancel, each with a callback of its own. */
    @Exposed
    record Ask() implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.call(new Till.Ring("ask"), new Answered());
        return door;
      }
    }

    record Answered() implements Callback<Door, String> {
      @Override
      public Door apply(Door door, Outcome<String> outcome, Turn<Door> turn) {
        turn.start(VISIT, "visitor", true, new Rung("visit"));
        turn.cancel(BUY, "absent", new Heard("cancel"));
        return door;
      }
    }

    @Exposed
    record Poll() implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.call(new Till.Peek("poll " + door.rings), new Polled());
        return new Door(door.rings + 1);
      }
    }

    record Polled() implements Callback<Door, String> {
      @Override
      public Door apply(Door door, Outcome<String> outcome, Turn<Door> turn) {
        return new Poll().apply(door, turn);
      }
    }

    @Exposed
    record Quit() implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.cancel(BUY, "ordered", new Heard("cancel"));
        return door;
      }
    }

    @Exposed
    record Deliver(Set<String> items) implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        items.forEach(item -> turn.call(new Till.Weigh(item)));
        return door;
      }
    }

    @Exposed
    record Withdraw() implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.cancel(BUY, "ordered", new Withdrawn());
        return door;
      }
    }

    record Withdrawn() implements Callback<Door, Void> {
      @Override
      public Door apply(Door door, Outcome<Void> outcome, Turn<Door> turn) {
        turn.call(
            outcome instanceof Outcome.Done<Void>
                ? new Till.Weigh("return")
                : new Till.Weigh("parcel"));
        return door;
      }
    }

    @Exposed
    record Forward(String to) implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.send(new Press("forwarded"), to);
        return door;
      }
    }

    record Count() implements StepWithResult<Door, Integer> {
      @Override
      public Reply<Door, Integer> apply(Door door, Turn<Door> turn) {
        return turn.reply(new Door(door.rings + 1), door.rings);
      }

      @Override
      public Door undo(Door door, Integer before, Turn<Door> turn) {
        return new Door(door.rings - 1);
      }
    }
  }

  private final List<String> keys = new ArrayList<>();
  private final Queue<Exception> troubles = new ArrayDeque<>();
  private Settings settings = Settings.DEFAULT;
  private Duration keyLifetime = Duration.ofHours(24);
  private int nodes = 1; // Each leads one shard.
  private boolean parcelsAreLost;
  private Cluster cluster = start(null, 1);

  private Cluster start(@Nullable Snapshot backup, long seed) {
    App app =
        App.named("shop")
            .object("door", new Door(0))
            .saga(BUY)
            .saga(LINGER)
            .saga(VISIT)
            .saga(SCAN)
            .saga(CALL_BY)
            .saga(ROUND)
            .saga(COUNT_AND_SCAN)
            .saga(
                Saga.of(
                    "knock",
                    Boolean.class,
                    plan -> {
                      plan.step("first", (in, done) -> new Door.Knock("first").to("back"));
                      plan.step("second", (in, done) -> new Door.Knock("second").to("back"));
                      return plan.awaitSignal("go", Boolean.class, Duration.ofMinutes(1));
                    }))
            .saga(
                Saga.of(
                    "fill", Basket.class, plan -> plan.step("pay", (in, done) -> new Till.Pay())))
            .service(
                Service.of("till", Till.class, new Till(keys, troubles))
                    .withKeys(KeyPolicy.DEFAULT.withLifetime(keyLifetime).withoutLateEffects()));
    Cluster started = new Cluster(app, new Layout(nodes, 1, nodes, settings), seed, null, backup);
    started.network().trap(frame -> parcelsAreLost && frame.kind() == Frames.Kind.PARCEL);
    started.time().runUntil(started::healthy, 60_000);
    started.time().runFor(3000); // It agrees on its format.
    return started;
  }

  private Snapshot backUp() throws IOException {
    return new Snapshot.Taker(cluster).take();
  }

  /** Restores it when the old cluster has run for {@code later} more. */
  private void restore(Snapshot backup, Duration later) {
    long now = cluster.time().trueMillis();
    cluster = start(backup, 2);
    cluster.time().skip(now + later.toMillis() - cluster.time().trueMillis());
    keys.clear();
  }

  private JsonNode ask(Request request) {
    JsonNode answer =
        Json.tree(SecondLook.resolve(sent -> cluster.ask(cluster.node(0), sent), request).body());
    cluster.time().runFor(1000);
    return answer;
  }

  private void buy(String id) {
    ask(Request.start("buy", id, Json.write(true), 0));
    ask(Request.signal("buy", id, "go", Json.write(true)));
  }

  private void press() {
    press("k");
  }

  private void press(String key) {
    ask(Request.invoke("door", "front", "press", Json.write(new Door.Press(key)), key));
  }

  private void write() {
    ask(Request.invoke("door", "front", "write", Json.write(new Door.Write()), ""));
  }

  private void pass(Duration duration) {
    new Pace(cluster).advance(duration);
  }

  private String status(String type, String id) {
    return ask(Request.inspect(type, id)).path("status").asString();
  }

  private String stalled() {
    return ask(new Request.ListStalled(0, "", 10)).toString();
  }

  private void endRecovery() {
    cluster
        .topology()
        .shards()
        .forEach(shard -> ask(new Request.EndRecovery(shard.id(), 0, false)));
  }

  private void repeat(String type, String key, String call) {
    ask(Request.resolve(type, key, call, Json.write(Map.of("applied", false, "repeat", true))));
  }

  private void restoreAndRelease(Snapshot backup, Duration later) {
    restore(backup, later);
    cluster.topology().shards().forEach(shard -> ask(new Request.ReleaseCalls(shard.id(), true)));
  }

  @Test
  void repeatsInAnotherOrderGetTheirOldKeys() throws IOException {
    Snapshot backup = backUp();
    Map<String, List<String>> before = visitAndPress("a", "b");
    restoreAndRelease(backup, Duration.ofMinutes(1));

    assertThat(visitAndPress("b", "a")).isEqualTo(before);
    assertThat(before.values().stream().flatMap(List::stream)).hasSize(6).doesNotHaveDuplicates();
  }

  @Test
  void callsOfStepsUndosAndCallbacksGetTheirOldKeys() throws IOException {
    Snapshot backup = backUp();
    ask(Request.start("knock", "k", Json.write(true), 0));
    pass(Duration.ofMinutes(10));
    List<String> before = List.copyOf(keys);
    restoreAndRelease(backup, Duration.ofMinutes(1));
    ask(Request.start("knock", "k", Json.write(true), 0));
    pass(Duration.ofMinutes(10));

    assertThat(before).hasSize(6).doesNotHaveDuplicates();
    assertThat(keys).containsExactlyInAnyOrderElementsOf(before);
  }

  @Test
  void soDoThoseFromTheCallbacksOfStartsSignalsAndCancels() throws IOException {
    assertRepeatKeepsKeys(6, () -> tell("order", "k"));
  }

  @Test
  void andFromASagasCallbackThoughItsStarterHadNoKey() throws IOException {
    assertRepeatKeepsKeys(
        2,
        () -> ask(Request.invoke("door", "front", "visit", Json.write(new Door.Visit("g")), "")));
  }

  private void tell(String handler, String key) {
    ask(Request.invoke("door", "front", handler, Json.write(Map.of()), key));
  }

  private void assertRepeatKeepsKeys(int calls, Runnable request) throws IOException {
    Snapshot backup = backUp();
    request.run();
    List<String> before = List.copyOf(keys);
    restoreAndRelease(backup, Duration.ofMinutes(1));
    request.run();

    assertThat(before).hasSize(calls).doesNotHaveDuplicates();
    assertThat(keys).containsExactlyInAnyOrderElementsOf(before);
  }

  @Test
  void aStepsCallsKeepTheirKeysThoughTheRepeatHasOtherWorkBeforeIt() throws IOException {
    Snapshot backup = backUp();
    ask(Request.start("callBy", "first", Json.write(true), 0));
    keys.clear();
    ask(Request.start("callBy", "second", Json.write(true), 0));
    List<String> before = List.copyOf(keys);
    restoreAndRelease(backup, Duration.ofMinutes(1));
    ask(Request.start("callBy", "second", Json.write(true), 0));

    assertThat(before).hasSize(2);
    assertThat(keys).as("the repeat's keys").containsExactlyElementsOf(before);
  }

  @Test
  void andThoughItsStepReachesASetOfObjectsInAnotherOrderAndIsUndone() throws IOException {
    Queue<List<String>> orders = new ArrayDeque<>(List.of(List.of("a", "b"), List.of("b", "a")));
    // Each door has two knocks, each with a callback and an undo.
    assertRepeatKeepsKeys(
        12,
        () -> {
          ask(Request.start("round", "r", Json.write(Map.of("items", orders.remove())), 0));
          pass(Duration.ofMinutes(10));
        });
  }

  @Test
  void aHandlersCallsKeepTheirKeysThoughTheRepeatsSetIsInAnotherOrder() throws IOException {
    assertEachItemKeepsItsKey(body -> Request.invoke("door", "front", "deliver", body, "k"));
  }

  @Test
  void soDoThoseOfAStepThatUsesAnEarlierResult() throws IOException {
    assertEachItemKeepsItsKey(body -> Request.start("countAndScan", "s", body, 5000));
  }

  private void assertEachItemKeepsItsKey(Function<byte[], Request> request) throws IOException {
    Snapshot backup = backUp();
    Set<String> charged = new HashSet<>();
    for (List<String> items : List.of(List.of("a", "b"), List.of("b", "a"))) {
      ask(request.apply(Json.write(Map.of("items", items))));
      charged.addAll(keys);
      restoreAndRelease(backup, Duration.ofMinutes(1));
    }

    assertThat(charged).hasSize(2);
  }

  record Basket(Set<String> items) {}

  @Test
  void aRepeatWhoseSetIsInAnotherOrderGetsItsOldKey() throws IOException {
    Snapshot backup = backUp();
    Set<String> charged = new HashSet<>();
    for (List<String> items : List.of(List.of("a", "b"), List.of("b", "a"))) {
      ask(Request.start("fill", "f", Json.write(Map.of("items", items)), 5000));
      assertThat(status("fill", "f")).isEqualTo("completed");
      charged.addAll(keys);
      restoreAndRelease(backup, Duration.ofMinutes(1));
    }

    assertThat(charged).hasSize(1);
  }

  private Map<String, List<String>> visitAndPress(String... ids) {
    Map<String, List<String>> byId = new HashMap<>();
    for (String id : ids) {
      keys.clear();
      ask(Request.start("visit", id, Json.write(true), 0));
      press(id);
      byId.put(id, keys.stream().sorted().toList());
    }
    return byId;
  }

  @Test
  void aRepeatAfterTheReleaseIsInDoubtButANewPurchaseIsNotHeld() throws IOException {
    Snapshot backup = backUp();
    buy("lost");
    restoreAndRelease(backup, Duration.ofHours(21));
    troubles.add(new Refusal("bad token"));
    buy("lost");
    buy("new");

    assertThat(status("buy", "lost")).isEqualTo("completed");
    assertThat(status("buy", "new")).isEqualTo("completed");
  }

  @Test
  void aRepeatIsNotSentOnceTheServiceMayHaveForgottenItsFirst() throws IOException {
    Snapshot backup = backUp();
    buy("lost");
    restoreAndRelease(backup, Duration.ofHours(21));
    troubles.addAll(Collections.nCopies(100_000, new IOException("outage")));
    buy("lost");
    pass(Duration.ofHours(4));
    troubles.clear();
    keys.clear();
    pass(Duration.ofHours(1));

    assertThat(keys).as("calls under a key that is over a day old").isEmpty();
  }

  @Test
  void norIsOneThatComesInTheLastMinutesOfItsKeysLife() throws IOException {
    assertNoForgottenKeyIsSent(Duration.ofMinutes(118));
  }

  @Test
  void norOneThatComesLater() throws IOException {
    assertNoForgottenKeyIsSent(Duration.ofHours(3));
  }

  /** The service is down from the repeat until it has forgotten the key. */
  private void assertNoForgottenKeyIsSent(Duration repeatAfter) throws IOException {
    keyLifetime = Duration.ofHours(2);
    Snapshot backup = backUp();
    press();
    long forgottenAt = cluster.time().trueMillis() + keyLifetime.toMillis();
    restoreAndRelease(backup, repeatAfter);
    troubles.addAll(Collections.nCopies(10_000, new IOException("outage")));
    press();
    pass(Duration.ofMillis(Math.max(0, forgottenAt - cluster.time().trueMillis())));
    troubles.clear();
    keys.clear();
    pass(Duration.ofMinutes(10));

    assertThat(keys).as("calls under a forgotten key").isEmpty();
  }

  @Test
  void norIsTheCallAfterOneThatWasListedAsTooOld() throws IOException {
    Snapshot backup = backUp();
    tell("ask", "k");
    restoreAndRelease(backup, Duration.ofHours(23));
    troubles.addAll(Collections.nCopies(10_000, new IOException("outage")));
    tell("ask", "k");
    pass(Duration.ofMinutes(90));
    troubles.clear();
    keys.clear();

    assertThat(applyCalls("forget its key")).isOne();

    assertThat(keys).as("calls under a key that is over a day old").isEmpty();
  }

  @Test
  void norThatOfTheCallbackOfACancelThatWasWaitingInTheBackup() throws IOException {
    keyLifetime = Duration.ofHours(1);
    String door = doorCutOffFrom(new Address("buy", "ordered"));
    ask(Request.invoke("door", door, "quit", Json.write(new Door.Quit()), "k"));
    Snapshot backup = backUp();
    assertThat(keys).isEmpty();
    parcelsAreLost = false;
    cluster.time().runFor(30_000);
    assertThat(keys).hasSize(1);
    parcelsAreLost = true;
    restoreAndRelease(backup, Duration.ofHours(3));
    parcelsAreLost = false;
    cluster.time().runFor(30_000);

    assertThat(keys).as("calls that the old cluster made three hours ago").isEmpty();
  }

  @Test
  void aRestoreNoticesThatABuildLacksTheHandlerOfAMessageInAnOutbox() throws IOException {
    String door = doorCutOffFrom(new Address("door", "back"));
    ask(Request.invoke("door", door, "forward", Json.write(new Door.Forward("back")), ""));
    restore(backUp(), Duration.ZERO);
    ShardSpec shard = cluster.topology().shardOf(new Address("door", door).hash());
    cluster.node(0).crash();
    SimStorage disk = cluster.node(0).disk();
    Store store = disk.putStore(shard.id(), Exports.of(disk, shard.id()));
    Manifest withoutHandlers = new Manifest(Format.newest(), new TreeSet<>(), Schema.empty());

    RestoreCheck check = new RestoreCheck(withoutHandlers);
    check.add(shard, store);

    assertThat(check.obstacles()).anyMatch(obstacle -> obstacle.contains("press"));
  }

  /** Starts a cluster of three, and gives a door whose messages can't reach {@code target}. */
  private String doorCutOffFrom(Address target) {
    nodes = 3;
    parcelsAreLost = true;
    cluster = start(null, 1);
    Topology topology = cluster.topology();
    return Stream.iterate("door", name -> name + "x")
        .filter(
            name ->
                topology.ordinalOf(new Address("door", name).hash())
                    != topology.ordinalOf(target.hash()))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void onlyTheOperatorEndsTheDoubt() throws IOException {
    restoreAndRelease(backUp(), Duration.ZERO);
    pass(RETENTION.multipliedBy(3));
    buy("early");
    assertThat(keys).isEmpty();

    endRecovery();
    troubles.add(new Refusal("bad token"));
    buy("new");
    assertThat(status("buy", "new")).isEqualTo("compensated");
    assertThat(status("buy", "early")).isEqualTo("running");
    assertThat(applyCalls("forget its key")).isOne();
  }

  @Test
  void theRecoveryCannotEndWhileCallsAreHeld() throws IOException {
    restore(backUp(), Duration.ZERO);

    assertThat(cluster.ask(cluster.node(0), new Request.EndRecovery(0, 0, false)).status())
        .isEqualTo(409);
    assertThat(ask(new Request.ReleaseCalls(0, true)).path("recovering").asInt()).isOne();
  }

  @Test
  void aCopyOfAClusterThatHadDoneNothingHasTheKeysOfWhatFollowed() throws IOException {
    assertARepeatKeepsItsKey(Snapshot.ofCopy(cluster));
  }

  @Test
  void aReleaseSaysWhenCallsWillStop() throws IOException {
    Snapshot backup = backUp();
    long stopsAt = cluster.time().trueMillis() + keyLifetime.toMillis() / 10 * 9;
    restore(backup, Duration.ofHours(1));

    assertThat(ask(new Request.ReleaseCalls(0, true)).path("recoveryDeadlineMillis").asLong())
        .isBetween(stopsAt - 10_000, stopsAt);
    endRecovery();
    assertThat(ask(new Request.ReleaseCalls(0, true)).path("recovering").asInt()).isZero();
  }

  @Test
  void anUnsentActionOfTheBackupIsInDoubtThoughItFallsDueAfterTheRelease() throws IOException {
    write();
    restoreAndRelease(backUp(), Duration.ZERO);
    cluster
        .outside()
        .serve("post.test", any -> CompletableFuture.completedStage(FakeResponse.status(401)));
    pass(Duration.ofHours(1));

    assertThat(stalled()).contains("may have been applied");
  }

  @Test
  void soIsOneThatAnOperatorHadGivenANewKey() throws IOException {
    write();
    pass(Duration.ofHours(3));
    String call = ask(new Request.ListStalled(0, "", 10)).findValue("call").asString();
    ask(
        Request.resolve(
            "door", "front", call, Json.write(Map.of("applied", false, "newKey", true))));
    restoreAndRelease(backUp(), Duration.ofDays(2));
    pass(Duration.ofHours(3));

    assertThat(stalled()).contains(call + "-r1", "forget its key");
  }

  @Test
  void andSoIsItsRepeatSinceTheOldClusterMayHaveUsedThatKeyToo() throws IOException {
    Snapshot backup = backUp();
    restore(backup, Duration.ofMinutes(1));
    buy("lost");
    String call = ask(new Request.ListStalled(0, "", 10)).findValue("call").asString();
    ask(Request.resolve("buy", "lost", call, Json.write(Map.of("applied", false, "newKey", true))));
    troubles.add(new Refusal("bad token"));
    ask(new Request.ReleaseCalls(0, true));
    pass(Duration.ofMinutes(3));

    assertThat(status("buy", "lost")).isEqualTo("completed");
    assertThat(keys).containsOnly(call + "-r1");
  }

  @Test
  void aCallThatAnOperatorRepeatedAfterTheBackupIsNotAppliedAgain() throws IOException {
    troubles.addAll(Collections.nCopies(1000, new IOException("outage")));
    press();
    pass(Duration.ofMinutes(10));
    Snapshot backup = backUp();
    String call = ask(new Request.ListStalled(0, "", 10)).findValue("call").asString();
    ask(
        Request.resolve(
            "door", "front", call, Json.write(Map.of("applied", false, "repeat", true))));
    troubles.clear();
    keys.clear();
    pass(Duration.ofMinutes(10));
    List<String> applied = List.copyOf(keys);
    restoreAndRelease(backup, Duration.ofMinutes(1));
    pass(Duration.ofMinutes(10));

    assertThat(keys).hasSize(2).containsExactlyInAnyOrderElementsOf(applied);
  }

  @Test
  void aHeldCallThatIsTooOldToSendSaysSoAtTheRelease() throws IOException {
    write();
    restore(backUp(), Duration.ofDays(2));
    pass(Duration.ofSeconds(5));
    assertThat(ask(Request.retry("door", "front")).path("notSent").toString())
        .contains("release-calls");
    ask(new Request.ReleaseCalls(0, true));

    assertThat(stalled()).contains("forget its key");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNextLeaderGoesOnWithARelease(boolean doubtIsForgotten) throws IOException {
    restore(backUp(), Duration.ZERO);
    int presses = 400; // Their calls take the release several ticks.
    for (int i = 0; i < presses; i++) {
      byte[] press = Json.write(new Door.Press("p" + i));
      cluster.ask(cluster.node(0), Request.invoke("door", "d" + i, "press", press, "k"));
    }
    cluster.time().runFor(5000);
    assertThat(keys).isEmpty();

    List<Request> commands = new ArrayList<>(List.of(new Request.ReleaseCalls(0, true)));
    if (doubtIsForgotten) {
      commands.add(new Request.EndRecovery(0, 0, true));
    }
    commands.forEach(
        command -> assertThat(cluster.ask(cluster.node(0), command).status()).isEqualTo(200));
    cluster.node(0).crash();
    cluster.node(0).start();
    cluster.time().runFor(60_000);

    assertThat(new HashSet<>(keys).size()).isEqualTo(2 * presses);
    assertThat(stalled()).doesNotContain("held since a restore");
  }

  @Test
  void aSecondRestoreKeepsTheDoubtOfTheFirst() throws IOException {
    ask(Request.start("buy", "slow", Json.write(true), 0));
    restoreAndRelease(backUp(), Duration.ofDays(3));
    endRecovery();
    restoreAndRelease(backUp(), Duration.ZERO);
    ask(Request.signal("buy", "slow", "go", Json.write(true)));

    assertThat(keys).isEmpty();
    assertThat(stalled()).contains("forget its key");
  }

  @Test
  void anOperatorsRetryDoesNotDateANewActionToTheBackup() throws IOException {
    restoreAndRelease(backUp(), Duration.ofDays(2));
    endRecovery();
    write();
    pass(Duration.ofHours(3));
    ask(Request.retry("door", "front"));

    assertThat(stalled()).contains("no fake service").doesNotContain("forget its key");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOptionalWaitLeavesItsSagaTimeToGoOn(boolean inTheBackup) throws IOException {
    Request start = Request.start("linger", "l", Json.write(true), 0);
    if (inTheBackup) {
      ask(start);
    }
    restore(backUp(), Duration.ofHours(1));
    ask(start);
    pass(Duration.ofHours(1));
    ask(new Request.ReleaseCalls(0, true));
    pass(Duration.ofHours(1));

    assertThat(status("linger", "l")).isEqualTo("completed");
  }

  @Test
  void aRepeatGetsItsOldKeysHoweverLateItComes() throws IOException {
    Snapshot backup = backUp();
    buy("lost");
    press();
    List<String> before = List.copyOf(keys);

    restoreAndRelease(backup, Duration.ofHours(2));
    endRecovery();
    backUp();
    pass(RETENTION.multipliedBy(40));
    buy("lost");
    press();

    assertThat(keys).containsExactlyInAnyOrderElementsOf(before);
  }

  @Test
  void theCallbackOfAHeldCallIsHeldTooHoweverLateThatIsResolved() throws IOException {
    restoreAndRelease(backUp(), Duration.ZERO);
    tell("mumble", "k");
    endRecovery();
    pass(RETENTION.plusHours(1));

    assertThat(applyCalls("under another key")).isOne();
    assertThat(applyCalls("under another key")).as("the callback's, and its event's").isEqualTo(2);
    assertThat(keys).isEmpty();
  }

  /** The lost cluster may have skipped that call, and gone on. */
  @Test
  void soIsWhatFollowsACallThatWasNotApplied() throws IOException {
    restoreAndRelease(backUp(), Duration.ZERO);
    tell("mumble", "k");
    repeat("door", "front", ask(new Request.ListStalled(0, "", 10)).findValue("call").asString());

    assertThat(keys).hasSize(1);
    assertThat(applyCalls("under another key")).isEqualTo(2);
  }

  @Test
  void aScheduleOfTheBackupIsInDoubtIfItWasDueBeforeTheRecoveryEnded() throws IOException {
    echoIn("early", 60);
    echoIn("late", 6000);
    ask(new Request.Pause(0, Request.Pause.Verb.PAUSE, "door", "echo"));
    restoreAndRelease(backUp(), Duration.ofMinutes(10));
    endRecovery();
    ask(new Request.Pause(0, Request.Pause.Verb.RESUME, "door", "echo"));
    pass(Duration.ofHours(2));

    assertThat(keys).hasSize(1);
    assertThat(stalled()).contains("early", "under another key").doesNotContain("late");
  }

  @Test
  void soIsOneThatWorkInDoubtHasSetButNotOneThatNewWorkSetsForThePast() throws IOException {
    restoreAndRelease(backUp(), Duration.ZERO);
    echoIn("repeat", 600);
    endRecovery();
    echoIn("fresh", -600);
    pass(Duration.ofHours(1));

    assertThat(keys).hasSize(1);
    assertThat(stalled()).contains("repeat", "under another key").doesNotContain("fresh");
  }

  @Test
  void aNameFromTheDueTimeOfAScheduleThatARepeatHasSetIsNotTrusted() throws IOException {
    Snapshot backup = backUp();
    tell("subscribe", "k");
    pass(Duration.ofMinutes(15));
    assertThat(keys).hasSize(1);

    restoreAndRelease(backup, Duration.ofMinutes(1));
    tell("subscribe", "k");
    pass(Duration.ofMinutes(15));
    assertThat(keys).isEmpty();
    assertThat(applyCalls("under another key")).isOne();
  }

  @Test
  void norIsOneOfAnIntervalThatTheLostClusterMayHaveSetAnew() throws IOException {
    tell("subscribe", "first");
    Snapshot backup = backUp();
    pass(Duration.ofMinutes(1));
    tell("subscribe", "again");
    pass(Duration.ofMinutes(11));
    assertThat(keys).hasSize(1);

    restoreAndRelease(backup, Duration.ofMinutes(1));
    pass(Duration.ofMinutes(1));
    assertThat(keys).isEmpty();
    assertThat(applyCalls("under another key")).isOne();
  }

  private void echoIn(String door, int seconds) {
    ask(Request.invoke("door", door, "echoIn", Json.write(new Door.EchoIn(seconds)), ""));
  }

  @Test
  void aRequestWithAKeyOfItsOwnIsListedWithItsActionsBody() throws IOException {
    restoreAndRelease(backUp(), Duration.ZERO);
    cluster
        .outside()
        .serve(
            "post.test",
            request -> {
              keys.add("posted");
              return CompletableFuture.completedStage(FakeResponse.status(200));
            });
    tell("stamp", "k");
    assertThat(keys).isEmpty();
    assertThat(stalled()).contains("a key of its own", "first class");

    repeat("door", "front", ask(new Request.ListStalled(0, "", 10)).findValue("call").asString());
    assertThat(keys).containsExactly("posted");
  }

  @Test
  void aCallWithNoNameIsSentIfTheBackupHasItsKey() throws IOException {
    troubles.addAll(Collections.nCopies(1000, new IOException("outage")));
    tell("mumble", "k");
    String key = keys.getLast();
    Snapshot backup = backUp();
    troubles.clear();
    restoreAndRelease(backup, Duration.ofMinutes(1));

    assertThat(keys).containsExactly(key);
    assertThat(applyCalls("under another key")).as("those that follow it").isEqualTo(2);
  }

  @Test
  void oneOfAStepsCallsIsHeldIfItHasNoNameThoughItIsAlone() throws IOException {
    restoreAndRelease(backUp(), Duration.ZERO);
    ask(Request.start("scan", "s", Json.write(Map.of("items", List.of("nameless"))), 0));

    assertThat(keys).isEmpty();
    assertThat(applyCalls("under another key")).isOne();
    assertThat(status("scan", "s")).isEqualTo("completed");
  }

  @Test
  void soIsItsUndo() throws IOException {
    restoreAndRelease(backUp(), Duration.ZERO);
    ask(Request.start("scan", "s", Json.write(Map.of("items", List.of("nameless"))), 0));
    ask(Request.cancel("scan", "s"));

    assertThat(applyCalls("under another key")).as("the call").isOne();
    assertThat(applyCalls("under another key")).as("its undo").isOne();
    assertThat(keys).isEmpty();
    assertThat(status("scan", "s")).isEqualTo("compensated");
  }

  @Test
  void aSagaThatADoubtedCallbackStartsIsListedTooAndSoAreTheirCallbacks() throws IOException {
    restoreAndRelease(backUp(), RETENTION.plusHours(1));
    tell("ask", "k");
    endRecovery();
    pass(RETENTION.plusHours(1));

    assertThat(applyHeldCalls()).as("the request's own call").isOne();
    assertThat(applyHeldCalls()).as("the saga's, and that of the cancel's callback").isEqualTo(2);
    assertThat(applyHeldCalls()).as("that of the saga's callback").isOne();
    assertThat(keys).isEmpty();
  }

  @Test
  void soAreTheUndosOfAHeldSagasSteps() throws IOException {
    restoreAndRelease(backUp(), RETENTION.plusHours(1));
    ask(Request.start("knock", "k", Json.write(true), 0));
    endRecovery();
    pass(Duration.ofMinutes(10));

    assertThat(status("knock", "k")).isEqualTo("compensated");
    assertThat(applyHeldCalls()).isEqualTo(4);
    assertThat(keys).isEmpty();
  }

  private int applyHeldCalls() {
    return applyCalls("forget its key");
  }

  private int applyCalls(String reason) {
    List<JsonNode> held =
        ask(new Request.ListStalled(0, "", 1000))
            .path("stalled")
            .valueStream()
            .filter(row -> !row.path("refused").asString("").matches("reconcile(-call-.+)?"))
            .toList();
    byte[] applied = Json.write(Map.of("applied", true, "result", "ok"));
    for (JsonNode call : held) {
      assertThat(call.path("reason").asString()).contains(reason);
      ask(
          Request.resolve(
              call.path("type").asString(),
              call.path("key").asString(),
              call.path("call").asString(),
              applied));
    }
    return held.size();
  }

  @Test
  void aRepeatFlowsAfterADayIfItsServiceKeepsKeysForAWeek() throws IOException {
    keyLifetime = Duration.ofDays(7);
    List<String> before = repeatAfterADay();

    assertThat(keys).hasSize(3).containsExactlyInAnyOrderElementsOf(before);
    assertThat(status("buy", "lost")).isEqualTo("completed");
  }

  @Test
  void butOtherwiseItIsThenListedAndGoesOnOnceItIsResolved() throws IOException {
    repeatAfterADay();

    assertThat(status("buy", "lost")).isEqualTo("running");
    assertThat(applyCalls("forget its key")).isEqualTo(3);
    assertThat(status("buy", "lost")).isEqualTo("completed");
    assertThat(keys).isEmpty();
  }

  /** Gives the keys that the old cluster had used. */
  private List<String> repeatAfterADay() throws IOException {
    Snapshot backup = backUp();
    pass(Duration.ofHours(23));
    buy("lost");
    press();
    List<String> before = List.copyOf(keys);
    restoreAndRelease(backup, Duration.ofHours(2));
    buy("lost");
    press();
    pass(Duration.ofHours(1));
    return before;
  }

  @Test
  void aHeldPurchaseCanBeLetThroughByHandLongAfterItsDeadline() throws IOException {
    restoreAndRelease(backUp(), RETENTION.plusHours(1));
    buy("new");
    pass(Duration.ofHours(1));
    String call = ask(new Request.ListStalled(0, "", 10)).findValue("call").asString();
    repeat("buy", "new", call);

    assertThat(keys).singleElement().asString().startsWith(call);
    assertThat(status("buy", "new")).isEqualTo("completed");
  }

  @Test
  void aSagaThatWaitsForNoCallTimesOutDuringTheHold() throws IOException {
    restoreAndRelease(backUp(), RETENTION.plusHours(1));
    ask(Request.start("buy", "idle", Json.write(true), 0));
    pass(Duration.ofMinutes(2));

    assertThat(status("buy", "idle")).isEqualTo("compensated");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 25})
  void theStepsOfASagaThatTheBackupHasCallOutOnlyIfItIsYoungerThanTheirKeys(int hours)
      throws IOException {
    ask(Request.start("knock", "k", Json.write(true), 0));
    restoreAndRelease(backUp(), Duration.ofHours(hours));
    pass(Duration.ofMinutes(10));

    assertThat(status("knock", "k")).isEqualTo("compensated");
    assertThat(keys).as("the calls of its undos").hasSize(hours == 1 ? 2 : 0);
    assertThat(applyCalls("forget its key")).isEqualTo(2 - keys.size());
  }

  @Test
  void soDoItsCallbacksAndTheSagasThatTheyStart() throws IOException {
    troubles.addAll(Collections.nCopies(1000, new IOException("outage")));
    tell("ask", "k");
    Snapshot backup = backUp();
    troubles.clear();
    restoreAndRelease(backup, RETENTION.plusHours(1));
    pass(Duration.ofMinutes(2));

    assertThat(applyCalls("forget its key")).as("the backup's own call").isOne();
    endRecovery();
    assertThat(applyCalls("forget its key")).as("the saga's, and the cancel's").isEqualTo(2);
    assertThat(applyCalls("forget its key")).as("that of the saga's callback").isOne();
    assertThat(keys).isEmpty();
  }

  @Test
  void anEndlessChainOfCallbacksStallsUntilAllDoubtIsEnded() throws IOException {
    tell("poll", "k");
    restoreAndRelease(backUp(), Duration.ofHours(1));
    endRecovery();
    pass(RETENTION);
    assertThat(keys).hasSizeGreaterThan(40);
    assertThat(stalled()).contains("forget its key", "by what it does");

    ask(new Request.EndRecovery(0, 0, true));
    assertThat(applyCalls("forget its key")).isOne();
    keys.clear();
    pass(RETENTION);
    assertThat(stalled()).doesNotContain("forget its key");
    assertThat(keys).hasSizeGreaterThan(40);
  }

  @Test
  void aNewPurchaseOutlastsAShortOutageThoughTheBackupIsOlderThanItsKeys() throws IOException {
    restoreAndRelease(backUp(), Duration.ofHours(23));
    endRecovery();
    troubles.addAll(Collections.nCopies(1000, new IOException("outage")));
    tell("ask", "k");
    pass(Duration.ofMinutes(5));
    troubles.clear();
    pass(Duration.ofMinutes(5));

    assertThat(status("visit", "visitor")).isEqualTo("completed");
    assertThat(Set.copyOf(keys)).hasSize(4);
  }

  @Test
  void andHasTheWholeOfAShortKeyLifetime() throws IOException {
    keyLifetime = Duration.ofMinutes(5);
    restoreAndRelease(backUp(), Duration.ofHours(1));
    endRecovery();
    troubles.addAll(Collections.nCopies(1000, new IOException("outage")));
    press();
    pass(Duration.ofMinutes(2));
    troubles.clear();
    keys.clear();
    pass(Duration.ofMinutes(2));

    assertThat(keys).hasSize(2);
  }

  @Test
  void aStartsCallbackKeepsItsKeysWhetherOrNotItIsRefused() throws IOException {
    Snapshot backup = backUp();
    visit("first");
    keys.clear();
    visit("second");
    List<String> before = List.copyOf(keys);

    restoreAndRelease(backup, Duration.ofMinutes(1));
    visit("second");

    assertThat(before).hasSize(1);
    assertThat(keys).hasSize(2).containsAll(before);
  }

  private void visit(String guest) {
    ask(Request.invoke("door", "front", "visit", Json.write(new Door.Visit(guest)), guest));
  }

  @Test
  void aShorterRetentionHoldsNothingThatTheOldClustersWouldNot() throws IOException {
    Snapshot backup = backUp();
    pass(Duration.ofHours(5));
    settings =
        new Settings(Duration.ofHours(1), settings.checkpointBytes(), settings.queueWindow());
    assertARepeatKeepsItsKey(backup);
  }

  @Test
  void aCallbackKeepsItsKeysThoughItHearsAnotherOutcome() throws IOException {
    ask(Request.start("buy", "ordered", Json.write(true), 0));
    Snapshot backup = backUp();
    tell("quit", "k");
    String fee = keys.getLast();
    restoreAndRelease(backup, Duration.ZERO);
    ask(Request.signal("buy", "ordered", "go", Json.write(true)));
    keys.clear();
    tell("quit", "k");

    assertThat(status("buy", "ordered")).isEqualTo("completed");
    assertThat(keys).containsExactly(fee);
  }

  @Test
  void aCallForAnotherOutcomesPurposeHasItsOwnKey() throws IOException {
    ask(Request.start("buy", "ordered", Json.write(true), 0));
    Snapshot backup = backUp();
    tell("withdraw", "k");
    String returnsKey = keys.getLast().replace("return under ", "");
    restoreAndRelease(backup, Duration.ZERO);
    ask(Request.signal("buy", "ordered", "go", Json.write(true)));
    keys.clear();
    tell("withdraw", "k");

    assertThat(keys).singleElement().asString().doesNotEndWith(returnsKey);
  }

  @Test
  void soDoesThatOfASagaThatEndsTheOtherWay() throws IOException {
    Snapshot backup = backUp();
    troubles.add(new Refusal("declined"));
    visit("k");
    List<String> before = List.copyOf(keys);
    assertThat(status("visit", "visitor")).isEqualTo("compensated");
    restoreAndRelease(backup, Duration.ZERO);
    visit("k");

    assertThat(status("visit", "visitor")).isEqualTo("completed");
    assertThat(keys).hasSize(2).isEqualTo(before);
  }

  @Test
  void aBackupHasTheKeysOfPurchasesThatFollowedSeveralLaterBackups() throws IOException {
    Snapshot first = backUp();
    for (int i = 0; i < 3; i++) {
      pass(Duration.ofHours(7));
      backUp();
    }
    assertARepeatKeepsItsKey(first);
  }

  /** As with nightly backups of which the last three are unusable, or with overdue ones. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBackupThatIsDaysOldHasThemToo(boolean laterBackups) throws IOException {
    keyLifetime = Duration.ofDays(7);
    Snapshot first = backUp();
    for (int night = 0; night < 3; night++) {
      pass(RETENTION);
      if (laterBackups) {
        backUp();
      }
    }
    buy("lost");
    String key = keys.getLast();
    restore(first, Duration.ofMinutes(1));
    ask(new Request.ReleaseCalls(0, true));
    buy("lost");

    assertThat(keys).containsExactly(key);
  }

  @Test
  void aRepeatThatCameWithinARetentionOfTheBackupKeepsItsKeyHoweverLateTheRelease()
      throws IOException {
    Snapshot backup = backUp();
    press();
    List<String> before = List.copyOf(keys);
    restore(backup, Duration.ofHours(1));
    press();
    pass(RETENTION);
    ask(new Request.ReleaseCalls(0, true));

    assertThat(stalled()).contains(before).doesNotContain("under another key");
  }

  @Test
  void aBackupOfARestoredClusterHasTheKeysOfWhatFollowsIt() throws IOException {
    restoreAndRelease(backUp(), Duration.ZERO);
    endRecovery();
    pass(RETENTION.minusHours(1));
    Snapshot backup = backUp();
    pass(Duration.ofHours(3));
    buy("lost");
    String key = keys.getLast();
    restoreAndRelease(backup, Duration.ofMinutes(1));
    pass(Duration.ofHours(18));
    buy("lost");

    assertThat(keys).containsExactly(key);
  }

  @Test
  void eachItemOfASetKeepsItsKeyThoughTheRepeatHasThemInAnotherOrder() throws IOException {
    assertEachItemKeepsItsKey(body -> Request.start("scan", "s", body, 5000));
  }

  private void assertARepeatKeepsItsKey(Snapshot backup) {
    buy("lost");
    String key = keys.getLast();
    restoreAndRelease(backup, Duration.ofMinutes(1));
    buy("lost");

    assertThat(keys).containsExactly(key);
  }

  @Test
  void repeatsGetTheirOldKeysOnlyOnceCallsAreReleased() throws IOException {
    buy("early");
    new Pace(cluster).advance(RETENTION.minusMinutes(5));
    Snapshot backup = backUp();
    keys.clear();
    buy("lost");
    press();
    List<String> before = List.copyOf(keys);
    assertThat(before).hasSize(3).doesNotHaveDuplicates();

    restore(backup, Duration.ofHours(1));
    buy("lost");
    press();
    new Pace(cluster).advance(Duration.ofHours(1));
    assertThat(keys).isEmpty();
    assertThat(ask(new Request.ListStalled(0, "", 10)).findValuesAsString("call"))
        .containsExactlyInAnyOrderElementsOf(before);

    ask(new Request.ReleaseCalls(0, true));
    assertThat(keys).containsExactlyInAnyOrderElementsOf(before);
    assertThat(ask(Request.inspect("buy", "lost")).path("status").asString())
        .isEqualTo("completed");
  }

  @Test
  void aSagaOfTheBackupOutlastsItsDeadlineAndItsCallIsInDoubtEvenAfterTheRelease()
      throws IOException {
    ask(Request.start("buy", "slow", Json.write(true), 0));
    restore(backUp(), Duration.ofDays(3));
    cluster.time().runFor(2000);
    ask(new Request.ReleaseCalls(0, true));
    ask(Request.signal("buy", "slow", "go", Json.write(true)));

    assertThat(keys).as("calls under a key that the service may have forgotten").isEmpty();
    assertThat(ask(Request.inspect("buy", "slow")).path("stalled").asString())
        .contains("forget its key");
  }
}
