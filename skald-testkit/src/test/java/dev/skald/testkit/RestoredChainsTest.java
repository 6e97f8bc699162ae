package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Outcome;
import dev.skald.api.Retry;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.api.Work;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.SecondLook;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Which calls are sent after a restore, when one piece of work leads to another. */
class RestoredChainsTest {
  private static final Saga<Boolean, String> ORDER =
      Saga.of(
          "order",
          Boolean.class,
          plan -> {
            plan.awaitSignal("shipped", Boolean.class, Duration.ofDays(3));
            return plan.pointOfNoReturn().action("charge", (in, done) -> new Till.Charge());
          });

  private static final Saga<Boolean, String> DELIVERY =
      Saga.of(
          "delivery",
          Boolean.class,
          plan -> {
            var rest = plan.pointOfNoReturn();
            rest.action("book", (in, done) -> new Courier.Book("unused"));
            return rest.action("charge", (in, done) -> new Till.Charge());
          });

  record Booking(int seat, Instant at) {}

  private static final Saga<Booking, String> DATED =
      Saga.of(
          "dated",
          Booking.class,
          plan -> plan.pointOfNoReturn().action("charge", (in, done) -> new Till.Charge()));

  /** Each line's reference is worked out from the time, so they sort otherwise in a repeat. */
  private static final Saga<Booking, List<String>> BASKET =
      Saga.of(
          "basket",
          Booking.class,
          plan ->
              plan.all(
                  "lines",
                  (in, done) ->
                      IntStream.range(0, 8)
                          .<Work<String>>mapToObj(line -> new Till.Line(reference(in, line), line))
                          .toList()));

  private static UUID reference(Booking booking, int line) {
    return UUID.nameUUIDFromBytes((booking.at + "/" + line).getBytes(UTF_8));
  }

  record Numbers(List<Long> all) {}

  private static final Saga<Numbers, String> NUMBERED =
      Saga.of(
          "numbered",
          Numbers.class,
          plan -> plan.pointOfNoReturn().action("charge", (in, done) -> new Till.Charge()));

  record Till(List<String> keys) {
    record Charge() implements Action<Till, String> {
      @Override
      public String callName() {
        return "the shop's only charge";
      }

      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        till.keys.add(attempt.idempotencyKey());
        return CompletableFuture.completedStage("ok");
      }
    }

    record Line(UUID id, int number) implements ExternalStep<Till, String> {
      @Override
      public String callName() {
        return "line " + number;
      }

      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        till.keys.add(attempt.idempotencyKey() + " " + number);
        return CompletableFuture.completedStage("ok");
      }

      @Override
      public CompletionStage<?> undo(Till till, String result, Attempt attempt) {
        return CompletableFuture.completedStage("ok");
      }
    }

    /** It succeeds at its second attempt, some minutes after its first. */
    record Peek(String callName) implements Action<Till, String> {
      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        return attempt.number() == 1
            ? CompletableFuture.failedStage(new IOException("not yet"))
            : CompletableFuture.completedStage("ok");
      }

      @Override
      public Retry retry(Retry usual) {
        return new Retry(Duration.ofMinutes(5), Duration.ofMinutes(5), usual.timeout());
      }
    }
  }

  static final class Courier {
    boolean down;

    record Book(String callName) implements Action<Courier, String> {
      @Override
      public CompletionStage<String> run(Courier courier, Attempt attempt) {
        return courier.down
            ? CompletableFuture.failedStage(new IOException("outage"))
            : CompletableFuture.completedStage("ok");
      }
    }
  }

  record Shop(int polls) {
    @Exposed
    record Poll() implements Event<Shop> {
      @Override
      public Shop apply(Shop shop, Turn<Shop> turn) {
        turn.call(new Till.Peek("poll " + shop.polls), new Polled());
        return shop;
      }
    }

    record Polled() implements Callback<Shop, String> {
      @Override
      public Shop apply(Shop shop, Outcome<String> outcome, Turn<Shop> turn) {
        if (shop.polls == 3) {
          turn.start(ORDER, "polled", true);
        }
        return new Poll().apply(new Shop(shop.polls + 1), turn);
      }
    }

    @Exposed
    record CheckOut() implements Event<Shop> {
      @Override
      public Shop apply(Shop shop, Turn<Shop> turn) {
        // It reads the time, but leaves that out of the input.
        turn.schedule("clear", turn.now().plus(Duration.ofDays(9)), new Skip());
        turn.start(DELIVERY, "cart", true, new Ended());
        return shop;
      }
    }

    @Exposed
    record Book() implements Event<Shop> {
      @Override
      public Shop apply(Shop shop, Turn<Shop> turn) {
        turn.start(DATED, "booking", new Booking(shop.polls, turn.now()), new Ended());
        return shop;
      }
    }

    @Exposed
    record Fill() implements Event<Shop> {
      @Override
      public Shop apply(Shop shop, Turn<Shop> turn) {
        turn.start(BASKET, "basket", new Booking(0, turn.now()));
        return shop;
      }
    }

    /** Books through a message that has this turn's time, and so often the next one's. */
    @Exposed
    record Refer() implements Event<Shop> {
      @Override
      public Shop apply(Shop shop, Turn<Shop> turn) {
        turn.send(new Referred(turn.now()), turn.key());
        return shop;
      }
    }

    record Referred(Instant at) implements Event<Shop> {
      @Override
      public Shop apply(Shop shop, Turn<Shop> turn) {
        return new Book().apply(shop, turn);
      }
    }

    @Exposed
    record Stamp() implements Event<Shop> {
      @Override
      public Shop apply(Shop shop, Turn<Shop> turn) {
        return new Choose(List.of(turn.now().toEpochMilli())).apply(shop, turn);
      }
    }

    @Exposed
    record Reserve() implements Event<Shop> {
      @Override
      public Shop apply(Shop shop, Turn<Shop> turn) {
        Instant until = turn.now().plus(Duration.ofMinutes(15));
        turn.start(DATED, "booking", new Booking(0, until), new Ended());
        return shop;
      }
    }

    @Exposed
    record Choose(List<Long> numbers) implements Event<Shop> {
      @Override
      public Shop apply(Shop shop, Turn<Shop> turn) {
        turn.schedule("clear", turn.now().plus(Duration.ofDays(9)), new Skip());
        turn.start(NUMBERED, "booking", new Numbers(numbers), new Ended());
        return shop;
      }
    }

    @Exposed
    record Count() implements Event<Shop> {
      @Override
      public Shop apply(Shop shop, Turn<Shop> turn) {
        return new Choose(List.of((long) shop.polls)).apply(new Shop(shop.polls + 1), turn);
      }
    }

    @Exposed
    record Skip() implements Event<Shop> {
      @Override
      public Shop apply(Shop shop, Turn<Shop> turn) {
        return new Shop(shop.polls + 1);
      }
    }

    /** The first of three links: it books twice, and then charges. */
    @Exposed
    record Ship() implements Event<Shop> {
      @Override
      public Shop apply(Shop shop, Turn<Shop> turn) {
        turn.call(new Courier.Book("first"), new Shipped());
        return shop;
      }
    }

    record Shipped() implements Callback<Shop, String> {
      @Override
      public Shop apply(Shop shop, Outcome<String> outcome, Turn<Shop> turn) {
        turn.call(new Courier.Book("second"), new Ended());
        return shop;
      }
    }

    record Ended() implements Callback<Shop, String> {
      @Override
      public Shop apply(Shop shop, Outcome<String> outcome, Turn<Shop> turn) {
        if (outcome instanceof Outcome.Done<String>) {
          turn.call(new Till.Charge());
        }
        return shop;
      }
    }
  }

  private final List<String> keys = new ArrayList<>();
  private final Courier courier = new Courier();
  private Duration courierKeyLifetime = Duration.ofDays(7);
  private Cluster cluster = start(null, 1);

  @Test
  void aChainOfCallbacksGoesOnAfterAPromptRestore() throws IOException {
    tell("poll", "k");
    restoreAndRelease(backUp(), Duration.ofHours(12));
    pass(Duration.ofHours(9));
    ask(Request.signal("order", "polled", "shipped", Json.write(true)));

    assertThat(stalled()).doesNotContain("forget its key", "another key");
    assertThat(keys).as("the charge of the saga that it has started").hasSize(1);
  }

  @Test
  void aSagaStaysInDoubtAfterACallThatWasNotApplied() throws IOException {
    courierKeyLifetime = Duration.ofHours(1);
    restoreAndRelease(backUp(), Duration.ofDays(2));
    tell("checkOut", "k");
    String call = ask(new Request.ListStalled(0, "", 10)).findValue("call").asString();
    ask(
        Request.resolve(
            "delivery", "cart", call, Json.write(Map.of("applied", false, "repeat", true))));

    assertThat(keys)
        .as("its next call, which the lost cluster may have reached another way")
        .isEmpty();
    assertThat(stalled()).contains("till may soon forget its key");
  }

  @Test
  void everyLinkIsListedIfTheBackupWasOlderThanItsKeysAtTheRelease() throws IOException {
    tell("poll", "k");
    restoreAndRelease(backUp(), Duration.ofHours(23));
    byte[] applied = Json.write(Map.of("applied", true, "result", "ok"));
    for (int link = 0; link < 3; link++) {
      pass(Duration.ofMinutes(2));
      JsonNode listed = ask(new Request.ListStalled(0, "", 10));
      assertThat(listed.toString()).contains("forget its key");
      ask(Request.resolve("shop", "s", listed.findValue("call").asString(), applied));
    }
  }

  @Test
  void aSagasCallbackKeepsItsKeysThoughAnotherRequestNowStartsIt() throws IOException {
    Snapshot backup = backUp();
    tell("checkOut", "first");
    tell("checkOut", "second");
    List<String> before = List.copyOf(keys);
    restoreAndRelease(backup, Duration.ofMinutes(1));
    tell("checkOut", "second");
    tell("checkOut", "first");

    assertThat(keys).hasSize(2).isEqualTo(before);
  }

  @Test
  void aSagaAndItsCallbackKeepTheirKeysThoughItsInputHasTheTime() throws IOException {
    assertARepeatKeepsItsKeys("book");
  }

  @Test
  void soDoTheyIfAnEventStartsIt() throws IOException {
    assertARepeatKeepsItsKeys("refer");
  }

  @Test
  void soDoTheyIfAnotherRequestStartsIt() throws IOException {
    Snapshot backup = backUp();
    tell("book", "first");
    tell("book", "second");
    List<String> before = List.copyOf(keys);
    restoreAndRelease(backup, Duration.ofMinutes(1));
    tell("book", "second");
    tell("book", "first");

    assertThat(keys).hasSize(2).isEqualTo(before);
  }

  @Test
  void soDoTheyIfItHasTheTimeAsANumber() throws IOException {
    assertARepeatKeepsItsKeys("stamp");
  }

  @Test
  void soDoTheyIfItHasADeadline() throws IOException {
    assertARepeatKeepsItsKeys("reserve");
  }

  @Test
  void soDoTheyIfItHasACounter() throws IOException {
    Snapshot backup = backUp();
    tell("count", "first");
    List<String> before = List.copyOf(keys);
    restoreAndRelease(backup, Duration.ofMinutes(1));
    tell("skip", "other");
    tell("count", "first");

    assertThat(keys).hasSize(2).isEqualTo(before);
  }

  private void assertARepeatKeepsItsKeys(String handler) throws IOException {
    Snapshot backup = backUp();
    tell(handler, "k");
    List<String> before = List.copyOf(keys);
    restoreAndRelease(backup, Duration.ofMinutes(1));
    tell(handler, "k");

    assertThat(keys).hasSize(2).isEqualTo(before);
  }

  @Test
  void aDatedSagasCallsKeepTheirKeysThoughThePlanDerivesThemFromTheTime() throws IOException {
    Snapshot backup = backUp();
    tell("fill", "k");
    List<String> before = List.copyOf(keys);
    restoreAndRelease(backup, Duration.ofMinutes(1));
    tell("fill", "k");

    assertThat(keys).hasSize(8).containsExactlyInAnyOrderElementsOf(before);
  }

  @Test
  void aTimeFromTheClientIsNotTakenForTheTurnsOwn() throws IOException {
    Snapshot backup = backUp();
    long now = cluster.time().trueMillis();
    // One of these is the time of the turn.
    List<Long> times = LongStream.range(now - 200, now + 200).boxed().toList();
    Request choose = Request.invoke("shop", "s", "choose", Json.write(new Shop.Choose(times)), "k");
    ask(choose);
    List<String> before = List.copyOf(keys);
    restoreAndRelease(backup, Duration.ofMinutes(1));
    ask(choose);

    assertThat(keys).hasSize(2).isEqualTo(before);
  }

  @Test
  void aLaterLinkThatAnOutageHasDelayedSendsNoForgottenKey() throws IOException {
    courier.down = true;
    tell("ship", "k");
    Snapshot backup = backUp();
    courier.down = false;
    pass(Duration.ofMinutes(10));
    List<String> before = List.copyOf(keys);
    courier.down = true;
    restoreAndRelease(backup, Duration.ofHours(12));
    pass(Duration.ofHours(13));
    courier.down = false;
    pass(Duration.ofMinutes(30));

    assertThat(before).hasSize(1);
    assertThat(keys).as("calls under a key that is over a day old").isEmpty();
  }

  @Test
  void aRepeatThatAnotherServiceHasDelayedSendsNoForgottenKey() throws IOException {
    Snapshot backup = backUp();
    ask(Request.start("delivery", "lost", Json.write(true), 0));
    restoreAndRelease(backup, Duration.ofHours(20));
    courier.down = true;
    ask(Request.start("delivery", "lost", Json.write(true), 0));
    pass(Duration.ofHours(5));
    courier.down = false;
    pass(Duration.ofMinutes(30));

    assertThat(keys).isEmpty();
  }

  @Test
  void aSagasCallAfterOneThatWasListedAsTooOldIsListedToo() throws IOException {
    Snapshot backup = backUp();
    Request start = Request.start("delivery", "lost", Json.write(true), 0);
    ask(start);
    courierKeyLifetime = Duration.ofDays(1);
    restoreAndRelease(backup, Duration.ofHours(23));
    courier.down = true;
    ask(start);
    pass(Duration.ofMinutes(90));
    String call = ask(new Request.ListStalled(0, "", 10)).findValue("call").asString();
    byte[] applied = Json.write(Map.of("applied", true, "result", "ok"));
    ask(Request.resolve("delivery", "lost", call, applied));

    assertThat(keys).as("calls under a key that is over a day old").isEmpty();
    assertThat(stalled()).contains("till may soon forget its key");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aBackupFromAClustersFirstMomentsHasTheKeysOfWhatFollowsTheNext(long seed)
      throws IOException {
    cluster = new Cluster(app(), new Layout(3, 1, 1, Settings.DEFAULT), seed, null, null);
    cluster.time().runUntil(cluster::healthy, 60_000);
    Snapshot backup = backUp();
    pass(Duration.ofSeconds(5));
    backUp();
    tell("checkOut", "k");
    List<String> before = List.copyOf(keys);
    restoreAndRelease(backup, Duration.ofMinutes(1));
    tell("checkOut", "k");

    assertThat(keys).hasSize(2).isEqualTo(before);
  }

  private App app() {
    return App.named("shop")
        .object("shop", new Shop(0))
        .saga(ORDER)
        .saga(DELIVERY)
        .saga(DATED)
        .saga(BASKET)
        .saga(NUMBERED)
        .service(Service.of("till", Till.class, new Till(keys)).withKeyLifetime(Duration.ofDays(1)))
        .service(Service.of("courier", Courier.class, courier).withKeyLifetime(courierKeyLifetime));
  }

  private Cluster start(@Nullable Snapshot backup, long seed) {
    Cluster started = new Cluster(app(), new Layout(1, 1, 1, Settings.DEFAULT), seed, null, backup);
    started.time().runUntil(started::healthy, 60_000);
    started.time().runFor(3000); // It agrees on its format.
    return started;
  }

  private Snapshot backUp() throws IOException {
    return new Snapshot.Taker(cluster).take();
  }

  private void restoreAndRelease(Snapshot backup, Duration later) {
    long now = cluster.time().trueMillis();
    cluster = start(backup, 2);
    cluster.time().skip(now + later.toMillis() - cluster.time().trueMillis());
    keys.clear();
    ask(new Request.ReleaseCalls(0, true));
  }

  private JsonNode ask(Request request) {
    JsonNode answer =
        Json.tree(SecondLook.resolve(sent -> cluster.ask(cluster.node(0), sent), request).body());
    cluster.time().runFor(1000);
    return answer;
  }

  private void tell(String handler, String key) {
    ask(Request.invoke("shop", "s", handler, Json.write(Map.of()), key));
  }

  private void pass(Duration duration) {
    new Pace(cluster).advance(duration);
  }

  private String stalled() {
    return ask(new Request.ListStalled(0, "", 10)).toString();
  }
}
