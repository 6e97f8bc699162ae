package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Hang;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Timeline;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Shards are handed over again and again with charges in flight, beside splits, cuts and deaths.
 * The answers that are passed on get lost, or come again long after. For a long run, add {@code
 * -Dlate.answers.seeds=500}.
 */
class LateAnswersTest {
  private static final int SALES = 300;
  private static final int UNREADABLE = 418;
  private static final AtomicInteger HANGS = new AtomicInteger();

  record Bank(Set<Integer> refunded) {
    record Charge(int sale) implements HttpAction<Bank, Integer>, ExternalStep<Bank, Integer> {
      @Override
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(URI.create("http://bank.test/" + sale), this);
      }

      @Override
      public Integer read(Http.Response answer) throws Refusal {
        return switch (answer.status()) {
          case 200 -> Integer.valueOf(new String(answer.body(), UTF_8));
          case UNREADABLE -> {
            HANGS.incrementAndGet();
            Hang.thisTurn();
            yield 0;
          }
          case 402 -> throw new Refusal("declined");
          default -> throw answer.retryLater();
        };
      }

      @Override
      public CompletionStage<?> undo(Bank bank, Integer receipt, Attempt attempt) {
        bank.refunded.add(receipt);
        return CompletableFuture.completedFuture(null);
      }
    }
  }

  record Shop() {
    @Exposed
    record ChargeAll() implements Event<Shop> {
      @Override
      public Shop apply(Shop shop, Turn<Shop> turn) {
        for (int sale = 0; sale < 10; sale++) {
          turn.call(new Bank.Charge(sale));
        }
        return shop;
      }
    }
  }

  private static final Saga<Integer, Integer> SALE =
      Saga.of("sale", Integer.class, plan -> plan.step("pay", (n, done) -> new Bank.Charge(n)));

  private final Set<Integer> charged = new HashSet<>();
  private final Set<Integer> refunded = new HashSet<>();
  private final Set<Integer> turnedAway = new HashSet<>();
  private Cluster cluster;
  private Timeline time;
  private SplittableRandom random;
  private Reshaper operator;
  private Node relieved;
  private int passedOn;

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("late.answers.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachSaleEndsAsTheBankHasIt(long seed) {
    begin(2, seed);
    cluster.outside().setMishapChance(0.005);
    cluster.outside().serve("bank.test", this::charge);
    cluster.network().trap(frame -> isLate(frame) && random.nextInt(30) == 0);
    cluster.network().watch(this::repeatLater);
    relieve(cluster.node(cluster.leaders().get(0).leader()));
    for (int sale = 0; sale < SALES; sale++) {
      if (sale % 10 == 5 && (!relieved.up() || relieved.host().leading() == 0)) {
        relieve(anyNode());
      } else if (random.nextInt(60) == 0) {
        fault();
      }
      sell(sale);
      time.runFor(100);
    }
    time.runFor(60_000);

    assertThat(passedOn).isPositive();
    for (int sale = 0; sale < SALES; sale++) {
      JsonNode saga = inspect(sale);
      String status = saga.path("status").asString();
      if (turnedAway.contains(sale)) {
        assertThat(status).as("%s", saga).isEqualTo("404");
      } else if (status.equals("completed")) {
        assertThat(charged).as("%s", saga).contains(sale);
        assertThat(saga.path("result").asInt()).isEqualTo(sale);
      } else if (status.equals("compensated") || status.equals("404")) {
        assertThat(refunded.contains(sale)).as("%s", saga).isEqualTo(charged.contains(sale));
      } else {
        assertThat(saga.has("stalled")).as("%s", saga).isTrue();
      }
    }
  }

  /** Calls' numbers begin again after a restore, or once a shard has none. */
  @Test
  void anotherCallsDeclineWithTheSameNumberUndoesNothing() {
    CompletableFuture<Http.Response> first = handOverAfter(sale(1));
    Network.Trap trap = cluster.network().trap(LateAnswersTest::hasAnswer);
    first.complete(FakeResponse.status(402));
    assertThat(time.runUntil(() -> !trap.caught().isEmpty(), 1000)).isTrue();

    CompletableFuture<Http.Response> second = handOverAfter(sale(2));
    cluster.network().deliver(trap.caught().getFirst());
    time.runFor(100);
    second.complete(FakeResponse.json(200, 2));
    time.runFor(5000);

    assertThat(inspect(2).path("status").asString()).isEqualTo("completed");
  }

  @Test
  void aReaderThatHangsCostsTheFormerLeaderOneThreadAndNotOneForEachCall() {
    HANGS.set(0);
    handOverAfter(Request.invoke("shop", "s", "chargeAll", Json.write(new Shop.ChargeAll()), "k"))
        .complete(FakeResponse.status(UNREADABLE));
    time.runFor(60_000);

    assertThat(HANGS).as("once there, and once on the successor").hasValue(2);
  }

  /** Begins a cluster. The bank answers all calls when the result is completed. */
  private CompletableFuture<Http.Response> handOverAfter(Request request) {
    begin(1, 0);
    CompletableFuture<Http.Response> answer = new CompletableFuture<>();
    cluster.outside().serve("bank.test", any -> answer);
    Node former = cluster.node(cluster.leaders().get(0).leader());
    cluster.ask(former, request);
    time.runFor(500);
    operator.tell("lead-nothing", former);
    assertThat(time.runUntil(() -> former.host().leading() == 0, 3000)).isTrue();
    time.runFor(200);
    return answer;
  }

  private void begin(int shards, long seed) {
    Service<Bank> bank =
        Service.of("bank", Bank.class, new Bank(refunded)).withKeyLifetime(Duration.ofHours(3));
    App shop = App.named("shop").object("shop", new Shop()).saga(SALE).service(bank);
    cluster = new Cluster(shop, new Layout(3, 1, shards, Settings.DEFAULT), seed, null);
    time = cluster.time();
    random = cluster.newRandom();
    operator = new Reshaper(cluster);
    time.runUntil(cluster::healthy, 60_000);
    operator.settle(60_000);
  }

  /** A decline says nothing of earlier attempts, so only a first attempt's may undo the sale. */
  private CompletionStage<Http.Response> charge(Http.Request request) {
    int sale = Integer.parseInt(request.uri().getPath().substring(1));
    int status = random.nextInt(25) == 0 ? oneOf(429, 500) : oneOf(200, 402);
    CompletableFuture<Http.Response> answer = new CompletableFuture<>();
    time.afterMillis(
        random.nextLong(3000),
        () -> {
          if (status == 200 || (status == 500 && random.nextBoolean())) {
            charged.add(sale);
          }
          answer.complete(FakeResponse.json(status, sale));
        });
    return answer;
  }

  private int oneOf(int one, int other) {
    return random.nextBoolean() ? one : other;
  }

  private static boolean isLate(Network.Frame frame) {
    return frame.kind() == Frames.Kind.LATE_ANSWER;
  }

  /** A shorter one only says to go on waiting. */
  private static boolean hasAnswer(Network.Frame frame) {
    return isLate(frame) && frame.bytes().length > 64;
  }

  private void repeatLater(Network.Frame frame) {
    if (isLate(frame)) {
      passedOn += hasAnswer(frame) ? 1 : 0;
      if (random.nextInt(20) == 0) {
        time.afterMillis(random.nextLong(6000), () -> cluster.network().deliver(frame));
      }
    }
  }

  private void sell(int sale) {
    Node gateway = anyNode();
    if (gateway.up()) {
      gateway.submit(
          List.of(sale(sale)),
          answers -> {
            if (answers.getFirst().code() == ResultCode.BUSY) {
              turnedAway.add(sale);
            }
          });
    }
  }

  private static Request sale(int sale) {
    return Request.start("sale", "s" + sale, Json.write(sale), 0);
  }

  private JsonNode inspect(int sale) {
    return Json.tree(cluster.ask(cluster.node(0), Request.inspect("sale", "s" + sale)).body());
  }

  private void relieve(Node node) {
    relieved = node;
    cluster
        .nodes()
        .forEach(each -> operator.tell(each.equals(node) ? "lead-nothing" : "lead", each));
  }

  private void fault() {
    Node node = anyNode();
    long millis = random.nextLong(4000);
    switch (random.nextInt(4)) {
      case 0 -> {
        List<ShardSpec> shards = cluster.topology().shards();
        operator.split(shards.get(random.nextInt(shards.size())));
      }
      case 1 -> time.afterMillis(millis, cluster.network().isolate(List.of(node.index())));
      case 2 -> {
        node.pause();
        time.afterMillis(millis, node::resume);
      }
      default -> {
        node.losePower();
        time.afterMillis(millis, node::start);
      }
    }
  }

  private Node anyNode() {
    return cluster.node(random.nextInt(3));
  }
}
