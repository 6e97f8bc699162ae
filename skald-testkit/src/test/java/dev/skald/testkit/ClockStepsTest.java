package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Settings;
import dev.skald.core.request.FeedCursor;
import dev.skald.core.request.Request;
import dev.skald.core.request.Search;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Timeline;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A shard's time while one clock after another is wrong, or is set. */
class ClockStepsTest {
  private static final long DAY = 86_400_000;
  private static final long RETENTION = Settings.DEFAULT.retention().toMillis();
  private static final long WAIT_MILLIS = 4000;

  /**
   * @param readAt the latest time that a turn has read
   * @param wentBack the most by which a turn has read less than that
   */
  record Wallet(int deposits, int reminders, long readAt, long wentBack) {
    @Exposed
    record Deposit() implements Event<Wallet> {
      @Override
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        turn.schedule("reminder", turn.now().plusSeconds(15), new Remind());
        long now = turn.now().toEpochMilli();
        long wentBack = Math.max(wallet.wentBack, wallet.readAt - now);
        return new Wallet(wallet.deposits + 1, wallet.reminders, now, wentBack);
      }
    }

    record Remind() implements Event<Wallet> {
      @Override
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.deposits, wallet.reminders + 1, wallet.readAt, wallet.wentBack);
      }
    }

    record Pay() implements Step<Wallet> {
      @Override
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return wallet;
      }

      @Override
      public Wallet undo(Wallet wallet, Turn<Wallet> turn) {
        return wallet;
      }
    }
  }

  private static final Saga<Integer, Integer> WIRE =
      Saga.of(
          "wire",
          Integer.class,
          plan -> plan.awaitSignal("approval", Integer.class, Duration.ofMillis(WAIT_MILLIS)));

  private static final Saga<Integer, Void> SALE =
      Saga.of(
          "sale", Integer.class, plan -> plan.step("pay", (n, done) -> new Wallet.Pay().to("w")));

  private Cluster cluster;
  private Timeline time;

  /** The leader comes first. */
  private final List<Node> nodes = new ArrayList<>();

  private void begin(int copies) {
    App app =
        App.named("bank")
            .object("wallet", new Wallet(0, 0, 0, 0))
            .saga(WIRE)
            .saga(SALE)
            .addToFeed("sale");
    cluster =
        new Cluster(app, new Layout(copies, 1, 1, Settings.DEFAULT).withCopies(copies), 1, null);
    time = cluster.time();
    time.runUntil(cluster::healthy, 60_000);
    time.runFor(5000);
    nodes.addAll(cluster.nodes());
    nodes.addFirst(nodes.remove(cluster.leaders().get(0).leader()));
  }

  /** The first is cut off as its clock is set, so that its last reading stands. */
  @ParameterizedTest
  @CsvSource({"3,1,0", "3,1,2", "3,0,1", "5,1,0", "5,1,2", "5,0,1"})
  void clocksThatAreWrongInTurnExpireAndFireNothing(int copies, int first, int second) {
    begin(copies);
    deposit("pay-1");
    nodes.get(first).setClockError(2 * DAY);
    time.runFor(2000);
    nodes.get(first).crash();
    nodes.get(first).setClockError(0);
    time.runFor(20);
    nodes.get(second).setClockError(2 * DAY);
    time.runFor(500);
    nodes.get(second).setClockError(0);
    nodes.get(first).start();
    time.runUntil(cluster::healthy, 60_000);
    time.runFor(3000);
    deposit("pay-1");

    assertThat(wallet().deposits).isEqualTo(1);
    assertThat(wallet().reminders).isZero();
    deposit("pay-2");
    assertThat(wallet().readAt - time.trueMillis()).isBetween(-100L, 10L);
  }

  @ParameterizedTest
  @CsvSource({"3,1,0", "3,1,2", "5,1,0", "5,1,2"})
  void clocksThatAreSlowInTurnShortenNoWait(int copies, int first, int second) {
    begin(copies);
    nodes.get(first).setClockError(-DAY);
    time.runFor(2000);
    nodes.get(first).crash();
    nodes.get(first).setClockError(0);
    nodes.get(second).setClockError(-DAY);
    time.runFor(900);
    assertThat(status("w")).isEqualTo("running");
    nodes.get(second).setClockError(0);
    nodes.get(first).start();
    time.runFor(WAIT_MILLIS - 100);

    assertThat(status("w")).isEqualTo("running");
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "0,true", "1,true"})
  void noTurnIsDatedBackWhenAFastClockIsOutvoted(int fast, boolean leaderDies) {
    begin(3);
    nodes.get(fast).setClockError(900);
    nodes.get(2).crash();
    time.runFor(4000);
    deposit("before");
    if (leaderDies) {
      nodes.get(0).crash();
      nodes.get(fast).setClockError(0);
      nodes.get(0).start();
    }
    nodes.get(2).start();
    for (int i = 0; i < 300; i++) {
      nodes.get(1).submit(List.of(depositWith("")), answers -> {});
      time.runFor(10);
    }
    deposit("after");

    assertThat(wallet().wentBack).isZero();
    assertThat(wallet().readAt - time.trueMillis()).isBetween(-100L, 10L);
  }

  /** The leader's clock leaps while a batch is open, and is still fast when that is judged. */
  @ParameterizedTest
  @ValueSource(longs = {3, 8, 20})
  void waitsAndKeysEndOnTimeOnceAFastClockIsSet(long millisToCrash) {
    begin(3);
    Node leader = nodes.get(0);
    nodes.get(2).crash();
    time.runFor(4000);
    Network.Trap delay = cluster.network().trap(frame -> frame.from() != leader.index());
    for (int i = 0; i < 3; i++) {
      leader.setClockError(i == 2 ? 40 * DAY : 0);
      leader.submit(List.of(start("wire", "open" + i)), answers -> {});
      time.runFor(20);
    }
    delay.open();
    delay.caught().forEach(cluster.network()::deliver);
    time.runFor(millisToCrash);
    nodes.forEach(Node::crash);
    leader.start();
    nodes.get(1).start();
    time.runFor(3000);
    leader.setClockError(0);
    nodes.get(2).start();
    time.runUntil(cluster::healthy, 60_000);
    time.runFor(5000);

    deposit("pay-1");
    assertThat(status("later")).isEqualTo("running");
    time.runFor(WAIT_MILLIS + 500);
    assertThat(status("later")).isEqualTo("compensated");
    time.skip(RETENTION);
    time.runFor(10_000);
    deposit("pay-1");
    assertThat(wallet().deposits).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1500, DAY})
  void aDateFromATimeOfDoubtPutsNoLaterTurnAhead(long error) {
    begin(3);
    nodes.get(2).crash();
    nodes.get(1).setClockError(error);
    time.runFor(5000);
    nodes.get(0).crash();
    nodes.get(0).start();
    time.runFor(5000);
    status("dated-in-doubt");
    nodes.forEach(Node::crash);
    nodes.get(1).setClockError(0);
    nodes.forEach(Node::start);
    time.runUntil(cluster::healthy, 60_000);
    deposit("after");

    assertThat(wallet().readAt - time.trueMillis()).isBetween(-100L, 10L);
  }

  @Test
  void norDoesADoubtLetTheTimeGoBack() {
    begin(3);
    nodes.get(2).crash();
    nodes.get(0).setClockError(950);
    time.runFor(4000);
    deposit("before");
    nodes.get(0).setClockError(DAY);
    status("dated-in-doubt");
    nodes.forEach(Node::crash);
    nodes.get(0).setClockError(0);
    nodes.forEach(Node::start);
    time.runUntil(cluster::healthy, 60_000);
    deposit("after");

    assertThat(wallet().wentBack).isZero();
    assertThat(wallet().readAt - time.trueMillis()).isLessThan(950);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aKeyHasItsRetentionThoughEveryClockLeaps(int copies) {
    begin(copies);
    deposit("pay-1");
    nodes.forEach(node -> node.setClockError(2 * DAY));
    time.runFor(40_000);
    deposit("pay-1");
    if (copies > 1) {
      nodes.removeFirst().crash();
      time.runFor(5000);
      deposit("pay-1");
    }
    assertThat(wallet().deposits).isOne();

    time.skip(RETENTION);
    time.runFor(10_000);
    deposit("pay-1");
    assertThat(wallet().deposits).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "3,1", "5,1", "1,3", "3,3"})
  void andThoughEveryNodeThenRestarts(int copies, int leaps) {
    begin(copies);
    deposit("pay-1");
    for (int leap = 1; leap <= leaps; leap++) {
      long error = 2 * DAY * leap;
      nodes.forEach(node -> node.setClockError(error));
      time.runFor(5000);
      restartAfter(0);
      deposit("pay-1");
    }
    deposit("pay-2");
    restartAfter(RETENTION - 600_000);
    deposit("pay-1");
    assertThat(wallet().deposits).isEqualTo(2);

    restartAfter(600_000);
    deposit("pay-1");
    deposit("pay-2");
    assertThat(wallet().deposits).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void orItsShardThenSplits(int copies) {
    begin(copies);
    List<Request> deposits =
        IntStream.range(0, 20)
            .<Request>mapToObj(
                i ->
                    Request.invoke(
                        "wallet", "w" + i, "deposit", Json.write(new Wallet.Deposit()), "k"))
            .toList();
    deposits.forEach(this::ask);
    nodes.forEach(node -> node.setClockError(2 * DAY));
    time.runFor(5000);
    new Reshaper(cluster).split(cluster.topology().shards().getFirst());
    time.runFor(40_000);
    assertThat(cluster.topology().shards()).hasSize(2);
    deposits.forEach(this::ask);

    for (int i = 0; i < deposits.size(); i++) {
      assertThat(ask(Request.read("wallet", "w" + i)).at("/state/deposits").asInt()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void orAReplicaWasPausedLongBeforeTheLeap(int leaps) {
    begin(3);
    Node absent = nodes.get(1);
    absent.pause();
    for (int leap = 1; leap <= leaps; leap++) {
      time.skip(RETENTION / 2);
      time.runFor(5000);
      deposit("pay-" + leap);
      long error = 2 * DAY * leap;
      nodes.forEach(node -> node.setClockError(error));
      time.runFor(5000);
    }
    absent.resume();
    time.runFor(40_000);
    time.skip(RETENTION - 600_000);
    time.runFor(40_000);
    nodes.removeFirst().crash();
    time.runFor(10_000);
    assertThat(cluster.leaders().get(0).leader()).isEqualTo(absent.index());
    deposit("pay-" + leaps);
    assertThat(wallet().deposits).isEqualTo(leaps);

    time.skip(600_000);
    time.runFor(40_000);
    deposit("pay-" + leaps);
    assertThat(wallet().deposits).isEqualTo(leaps + 1);
  }

  @Test
  void orTheClocksLeapWhileNoNodeRuns() {
    begin(3);
    deposit("pay-1");
    nodes.forEach(Node::crash);
    nodes.forEach(node -> node.setClockError(2 * DAY));
    restartAfter(0);
    deposit("pay-1");

    int deposits = wallet().deposits;
    OpenBug.expect(
        "A leap that no process saw looks just like an outage",
        () -> assertThat(deposits).isOne(),
        () -> assertThat(deposits).isEqualTo(2));
  }

  private void restartAfter(long outage) {
    nodes.forEach(Node::crash);
    time.skip(outage);
    nodes.forEach(Node::start);
    time.runUntil(cluster::healthy, 60_000);
    time.runFor(40_000);
  }

  /** Only the leader has its last batch, which therefore counts from the next election. */
  @ParameterizedTest
  @ValueSource(longs = {0, 190, 900})
  void anOutageLengthensNoAnsweredWaitWhileTheTimeStands(long step) {
    begin(3);
    nodes.get(1).crash();
    nodes.get(0).setClockError(step);
    time.runFor(3000);
    nodes.get(0).setClockError(0);
    cluster.network().setRoundTripMicros(20);
    for (int i = 0; i < 10; i++) {
      status("w" + i);
    }
    Network.Trap loss = cluster.network().trap(frame -> frame.from() != frame.to());
    nodes.get(0).submit(List.of(start("wire", "unanswered")), answers -> {});
    time.runFor(200);
    nodes.forEach(Node::losePower);
    loss.open();
    time.runFor(2 * WAIT_MILLIS);
    nodes.forEach(Node::start);
    time.runUntil(cluster::healthy, 60_000);
    time.runFor(500);

    for (int i = 0; i < 10; i++) {
      assertThat(status("w" + i)).isEqualTo("compensated");
    }
  }

  @Test
  void theFeedFromATimeHasTheSagasThatAFastClockDatedAfterIt() {
    begin(3);
    nodes.get(2).crash();
    nodes.get(1).setClockError(20_000);
    time.runFor(5000);
    nodes.get(0).crash();
    nodes.get(0).start();
    time.runFor(15_000);
    long since = time.trueMillis() + 16_000;
    JsonNode early = ask(Request.start("sale", "early", Json.write(1), 2000));
    assertThat(early.path("status").asString()).as("%s", early).isEqualTo("completed");
    nodes.get(2).start();
    for (int i = 0; i < 250; i++) {
      time.runFor(100);
      ask(Request.start("sale", "later" + i, Json.write(1), 2000));
    }

    String cursor = FeedCursor.at(0, Topology.HASHES, since).encode();
    JsonNode page = ask(new Request.Find(0, new Search.Changes("sale"), cursor, 100));
    String next = page.path("next").path(0).asString();
    JsonNode more = ask(new Request.Find(0, new Search.Changes("sale"), next, 100));

    assertThat(page.toString() + more).contains("\"early\"");
  }

  private static Request start(String type, String id) {
    return Request.start(type, id, Json.write(1), 0);
  }

  private String status(String id) {
    return ask(start("wire", id)).path("status").asString();
  }

  private static Request depositWith(String key) {
    return Request.invoke("wallet", "ada", "deposit", Json.write(new Wallet.Deposit()), key);
  }

  private void deposit(String key) {
    assertThat(cluster.ask(nodes.get(0), depositWith(key)).status()).isEqualTo(200);
  }

  private Wallet wallet() {
    return Json.mapper()
        .treeToValue(ask(Request.read("wallet", "ada")).path("state"), Wallet.class);
  }

  private JsonNode ask(Request request) {
    return Json.tree(cluster.ask(nodes.get(0), request).body());
  }
}
