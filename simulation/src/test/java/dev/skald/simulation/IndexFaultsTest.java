package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Index;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.core.frame.Frames;
import dev.skald.core.index.Lookup;
import dev.skald.core.index.Totals;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.Search;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.FinalState;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Fault;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Nemesis;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexes that are added, changed and removed while nodes fail and shards split. */
class IndexFaultsTest {
  private static final int CARDS = 150;
  private static final int COLOURS = 3;

  public record Card(int colour, int size) {
    @Exposed
    public record Paint(int colour, int size) implements Event<Card> {
      @Override
      public Card apply(Card card, Turn<Card> turn) {
        if (size == 0) {
          turn.delete();
        }
        return new Card(colour, size);
      }
    }
  }

  private static final App PLAIN = App.named("cards").object("card", new Card(0, 0));
  private static final App BY_COLOUR = PLAIN.index(Index.of(Card.class, "it").by("colour"));
  private static final App BY_SIZE = PLAIN.index(Index.of(Card.class, "it").by("size"));
  private static final Catalog CATALOG = new Catalog(BY_COLOUR);

  private Cluster cluster;
  private Client client;
  private RandomGenerator random;

  private void start(App app, int shards, long seed) {
    start(app, 3, shards, seed);
  }

  private void start(App app, int nodes, int shards, long seed) {
    Settings cramped = new Settings(Duration.ofHours(2), 8 << 10, 64);
    cluster = new Cluster(app, new Layout(nodes, 1, shards, cramped), seed, null);
    client = new Client(cluster);
    random = cluster.newRandom();
    paint(CARDS);
    finish();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void anIndexEndsRightWhicheverBuildsHaveLed(long seed) {
    start(seed % 2 == 0 ? PLAIN : BY_COLOUR, 3, seed);
    Nemesis nemesis =
        new Nemesis(cluster, EnumSet.of(Fault.BAD_NETWORK, Fault.PARTITION, Fault.SPLIT), 700);
    nemesis.start();
    for (int round = 0; round < 12; round++) {
      restart(
          cluster.node(random.nextInt(3)),
          List.of(PLAIN, BY_COLOUR, BY_SIZE).get(random.nextInt(3)));
      paint(20);
      cluster.time().runFor(random.nextInt(100, 1500));
    }
    nemesis.heal();
    deploy(BY_COLOUR);
    assertWhole();

    deploy(PLAIN);
    assertNoIndexIsLeft();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void theFirstAnswerOfANewIndexIsWhole(long seed) {
    start(PLAIN, 5, seed);
    List<String> expected = cardsOf(1);
    Nemesis nemesis = new Nemesis(cluster, EnumSet.of(Fault.BAD_NETWORK, Fault.SPLIT), 200);
    nemesis.start();
    cluster.nodes().forEach(node -> restart(node, BY_COLOUR));
    Response answer = lookUp(1);
    for (int tries = 0; answer.status() == 409 && tries < 20_000; tries++) {
      cluster.time().runFor(2);
      answer = lookUp(1);
    }
    assertThat(keysIn(answer)).isNotEmpty().isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aDeployThatLeavesAnIndexAloneNeverTakesItAway(long seed) {
    Saga<String, String> saga =
        Saga.of(
            "wait",
            String.class,
            plan -> plan.awaitSignal("go", String.class, Duration.ofSeconds(1)));
    Index<Void> byInput = Index.of(saga, "it").by("input");
    App first = BY_COLOUR.saga(saga).index(byInput);
    start(first, 5, seed);
    client.persist(Request.start("wait", "s", Json.write("ada"), 0));
    finish();
    List<String> expected = cardsOf(1);
    Catalog catalog = new Catalog(first);
    Lookup.Question ada = new Lookup.Question("wait", "it", List.of("ada"), false, "", 10);
    new Reshaper(cluster).split(cluster.topology().shards().getFirst());
    App otherCode = BY_COLOUR.saga(saga).index(byInput);
    App oneMore = first.index(Index.of(Card.class, "other").by("size"));
    for (App build : List.of(otherCode, oneMore, first)) {
      for (Node node : cluster.nodes()) {
        restart(node, build);
        for (int i = 0; i < 20; i++) {
          assertThat(keysIn(lookUp(1))).isEqualTo(expected);
          assertThat(new String(lookUp(catalog, ada).body(), UTF_8)).contains("\"id\":\"s\"");
          cluster.time().runFor(random.nextInt(100));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void anIndexIsFilledAgainOnceANodeIsGivenUp(long seed) {
    start(BY_COLOUR, 3, seed);
    paintAheadOfTheSecondNode();
    giveUpTheFirstNode();
    assertWhole();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void andAgainInARestoreFromMeanwhile(long seed) {
    start(BY_COLOUR, 3, seed);
    paintAheadOfTheSecondNode();
    // The first shard fills its part, and the others then get just far enough to be restored.
    Network.Trap others =
        cluster
            .network()
            .trap(frame -> frame.kind() == Frames.Kind.REPLICATION && frame.target() != 0);
    assumeTheFirstNodeLost();
    cluster.time().runFor(10_000);
    others.open();
    Snapshot backup = earliestCopy();

    cluster = new Cluster(BY_COLOUR, new Layout(3, 1, 3, Settings.DEFAULT), seed, null, backup);
    client = new Client(cluster);
    finish();

    assertWhole();
  }

  private Snapshot earliestCopy() {
    for (int millis = 0; millis < 60_000; millis++) {
      try {
        return Snapshot.ofCopy(cluster);
      } catch (IOException tooFewReplicas) {
        cluster.time().runFor(1);
      }
    }
    throw new AssertionError("No copy could be restored");
  }

  private void paintAheadOfTheSecondNode() {
    // Only the first shard loses commits, so the others keep what it had sent them.
    Network.Trap behind =
        cluster
            .network()
            .trap(
                frame ->
                    frame.to() == 1
                        && frame.kind() == Frames.Kind.REPLICATION
                        && frame.target() == 0);
    paint(CARDS);
    assertThat(cluster.time().runUntil(client::idle, 120_000)).isTrue();
    cluster.time().runFor(2000);
    cluster.node(1).crash();
    behind.open();
  }

  @Test
  void itThenKeepsAnEndedSagaWhoseInputHasExpired() {
    Duration wait = Duration.ofMinutes(90);
    Saga<String, String> saga =
        Saga.of("wait", String.class, plan -> plan.awaitSignal("go", String.class, wait));
    App app = PLAIN.saga(saga).index(Index.of(saga, "it").by("input"));
    start(app, 3, 1);
    client.askOk(Request.start("wait", "long", Json.write("ada"), 0));
    new Pace(cluster).advance(wait.plusMinutes(45));

    cluster.node(1).crash();
    giveUpTheFirstNode();

    Lookup.Question ada = new Lookup.Question("wait", "it", List.of("ada"), false, "", 10);
    assertThat(Json.tree(lookUp(new Catalog(app), ada).body()).findValuesAsString("id"))
        .containsExactly("long");
  }

  @Test
  void itThenAnswersThoughASagaThatItLeftOutHasLostItsInput() {
    Duration wait = Duration.ofMinutes(90);
    Saga<String, String> saga =
        Saga.of("wait", String.class, plan -> plan.awaitSignal("go", String.class, wait));
    App app = PLAIN.saga(saga).index(Index.of(saga, "it").where("input", "ada"));
    start(app, 3, 1);
    client.askOk(Request.start("wait", "in", Json.write("ada"), 0));
    client.askOk(Request.start("wait", "out", Json.write("bob"), 0));
    new Pace(cluster).advance(wait.plusMinutes(45));

    cluster.node(1).crash();
    giveUpTheFirstNode();

    Response page =
        lookUp(new Catalog(app), new Lookup.Question("wait", "it", List.of(), false, "", 10));
    assertThat(page.status()).isEqualTo(200);
    assertThat(Json.tree(page.body()).findValuesAsString("id")).containsExactly("in");
  }

  public record Guest(String name) {}

  @Test
  void itThenWaitsForABuildThatCanReadItsEndedSagasInputs() {
    record Visitor(String name) {}
    Duration wait = Duration.ofMinutes(1);
    Saga<Guest, String> saga =
        Saga.of("wait", Guest.class, plan -> plan.awaitSignal("go", String.class, wait));
    App app = PLAIN.saga(saga).index(Index.of(saga, "it").where("input.name", "ada"));
    start(app, 3, 1);
    client.askOk(Request.start("wait", "in", Json.write(new Guest("ada")), 0));
    client.askOk(Request.start("wait", "out", Json.write(new Guest("bob")), 0));
    new Pace(cluster).advance(wait.multipliedBy(2));
    App broken = app.migration(Guest.class, Visitor.class, old -> new Guest(old.name.substring(9)));
    cluster.nodes().forEach(node -> restart(node, broken));
    cluster.time().runFor(30_000);

    cluster.node(1).crash();
    assumeTheFirstNodeLost();
    cluster.time().runFor(60_000); // The filling keeps trying, so the cluster never falls idle.

    Lookup.Question all = new Lookup.Question("wait", "it", List.of(), false, "", 10);
    assertThat(lookUp(new Catalog(app), all).status()).isEqualTo(409);

    deploy(app.migration(Guest.class, Visitor.class, old -> new Guest(old.name)));
    Response page = lookUp(new Catalog(app), all);
    assertThat(page.status()).isEqualTo(200);
    assertThat(Json.tree(page.body()).findValuesAsString("id")).containsExactly("in");
  }

  /** The second node must be down. */
  private void giveUpTheFirstNode() {
    assumeTheFirstNodeLost();
    finish();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void totalsAndOrderEndRightThroughDeploysSplitsAndALoss(long seed) {
    App ranked =
        PLAIN.index(Index.of(Card.class, "it").by("colour").orderBy("size").summing("size"));
    start(ranked, 3, seed);
    Network.Trap behind =
        cluster
            .network()
            .trap(
                frame ->
                    frame.to() == 1
                        && frame.kind() == Frames.Kind.REPLICATION
                        && frame.target() == 0);
    paint(CARDS);
    assertThat(cluster.time().runUntil(client::idle, 120_000)).isTrue();
    cluster.time().runFor(2000);
    cluster.node(1).crash();
    behind.open();
    giveUpTheFirstNode();
    assertRanked(ranked);

    Nemesis nemesis = new Nemesis(cluster, EnumSet.of(Fault.BAD_NETWORK, Fault.SPLIT), 700);
    nemesis.start();
    for (int round = 0; round < 6; round++) {
      restart(cluster.node(random.nextInt(3)), random.nextBoolean() ? ranked : BY_COLOUR);
      paint(20);
      cluster.time().runFor(random.nextInt(100, 1500));
    }
    nemesis.heal();
    deploy(ranked);
    assertRanked(ranked);
    deploy(PLAIN);
    assertNoIndexIsLeft();
  }

  private void assertRanked(App app) {
    Catalog catalog = new Catalog(app);
    List<String> keys = cardsOf(1);
    List<Card> cards = client.states("card", keys, Card.class);
    List<String> bySize =
        keys.stream()
            .sorted(Comparator.comparingInt(key -> cards.get(keys.indexOf(key)).size()))
            .toList();
    Lookup.Question largest =
        new Lookup.Question(
            "card", "it", List.of("1"), false, "", 1000, Index.Range.ALL.reversed());
    assertThat(keysIn(lookUp(catalog, largest))).isNotEmpty().isEqualTo(bySize.reversed());
    List<Response> totals = new ArrayList<>();
    Totals.run(
        catalog,
        "card",
        "it",
        List.of("1"),
        (requests, done) -> done.accept(client.ask(requests)),
        totals::add);
    assertThat(new String(totals.getFirst().body(), UTF_8))
        .isEqualTo(
            "{\"count\":%d,\"sum\":%d}", keys.size(), cards.stream().mapToInt(Card::size).sum());
  }

  private void assumeTheFirstNodeLost() {
    cluster.node(0).losePower();
    cluster.node(2).losePower();
    cluster.node(2).disk().wipe();
    List<Node> left = List.of(cluster.node(1), cluster.node(2));
    left.forEach(Node::start);
    cluster.assumeLost(cluster.node(0), left);
    cluster.node(0).start();
  }

  /** Each change costs a message for each pair of shards. -Dshards sets their number. */
  @Test
  void anIndexIsAddedChangedAndRemovedOnManyShards() {
    int shards = Integer.getInteger("shards", 64);
    start(PLAIN, Math.max(3, shards / 16), shards, 1);
    deploy(BY_SIZE);
    paint(CARDS);
    deploy(BY_COLOUR);
    assertWhole();

    deploy(PLAIN);
    assertNoIndexIsLeft();
  }

  private void assertNoIndexIsLeft() {
    for (Table table : EnumSet.range(Table.INDEX_ENTRY, Table.INDEX_TOTAL)) {
      assertThat(FinalState.count(cluster, table)).as(table.name()).isZero();
    }
  }

  @Test
  void oneValueIsSpreadOverEightShardsAndAsksNoOthers() {
    start(BY_COLOUR, 24, 1);
    Set<Integer> asked = new HashSet<>();
    Lookup.run(
        CATALOG,
        question(1),
        (requests, done) ->
            requests.forEach(request -> asked.add(cluster.topology().shardOf(request.hash()).id())),
        unused -> {});
    assertThat(asked).hasSize(8);
    for (int i = 0; i < CARDS; i++) {
      client.persist(client.call("card", "c" + i, new Card.Paint(1, 1)));
    }
    finish();
    FinalState.awaitCheckpoints(cluster);
    for (int shard : asked) {
      assertThat(cluster.node(0).disk().rows(shard).keySet())
          .filteredOn(key -> key[0] == Table.INDEX_ENTRY.id())
          .hasSizeBetween(CARDS / 20, CARDS / 4);
    }
  }

  @Test
  void callsThatWouldAddToTheBacklogOfAShardAreRefusedUntilItCatchesUp() {
    App many = PLAIN;
    for (int i = 0; i < 100; i++) {
      many = many.index(Index.of(Card.class, "i" + i).by("colour"));
    }
    start(many, 2, 1);
    Network.Trap parcels = cluster.network().trap(frame -> frame.kind() == Frames.Kind.PARCEL);
    String card = "x".repeat(Address.MAX_KEY_BYTES);
    int colour = 1;
    while (colour < 1000 && statusOf(card, new Card.Paint(colour + 1, 1)) == 200) {
      colour++;
    }
    assertThat(statusOf(card, new Card.Paint(colour + 1, 1))).isEqualTo(429);
    assertThat(statusOf(card, new Card.Paint(colour, 2))).isEqualTo(200);
    parcels.open();
    finish();
    assertThat(statusOf(card, new Card.Paint(colour + 1, 1))).isEqualTo(200);
  }

  private int statusOf(String card, Card.Paint paint) {
    return cluster.ask(cluster.node(0), client.call("card", card, paint)).status();
  }

  @Test
  void aSagasEntriesGoWhenItIsPurgedOrExpires() {
    Saga<String, String> saga =
        Saga.of(
            "wait",
            String.class,
            plan -> plan.awaitSignal("go", String.class, Duration.ofSeconds(1)));
    start(PLAIN.saga(saga).index(Index.of(saga, "it").by("input")), 3, 1);
    long retention = Duration.ofHours(2).toMillis();
    long firstExpiry = cluster.time().trueMillis() + retention;
    for (int i = 0; i < 20; i++) {
      client.persist(Request.start("wait", "s" + i, Json.write("ada"), 0));
    }
    finish();
    long lastExpiry = cluster.time().trueMillis() + retention;
    new Reshaper(cluster).split(cluster.topology().shards().getFirst());
    client.askOk(new Request.Purge(new Address("wait", "s0"), ""));
    assertThat(cluster.time().runUntil(() -> cluster.topology().shards().size() == 4, 60_000))
        .isTrue();
    finish();
    assertThat(FinalState.count(cluster, Table.INDEX_ENTRY)).isEqualTo(19);
    // After a skip, as after a sleep, nodes take some seconds to rule out a raise of the retention.
    new Pace(cluster)
        .advance(Duration.ofMillis(firstExpiry - 10_000 - cluster.time().trueMillis()));
    assertThat(FinalState.count(cluster, Table.INDEX_ENTRY)).isEqualTo(19);
    cluster.time().runFor(lastExpiry + 3000 - cluster.time().trueMillis());
    finish();
    for (Table table : EnumSet.range(Table.INDEX_ENTRY, Table.INDEX_TIMER)) {
      assertThat(FinalState.count(cluster, table)).as(table.name()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aCountFollowsAScanThroughPurgesAndChangesOfRetention(long seed) {
    Saga<String, String> saga =
        Saga.of(
            "wait",
            String.class,
            plan -> plan.awaitSignal("go", String.class, Duration.ofSeconds(1)));
    App app = PLAIN.saga(saga).index(Index.of(saga, "it").by("status").counting());
    start(app, 3, seed);
    Nemesis nemesis =
        new Nemesis(cluster, EnumSet.of(Fault.BAD_NETWORK, Fault.PARTITION, Fault.SPLIT), 4000);
    nemesis.start();
    for (int round = 0; round < 8; round++) {
      Settings settings = new Settings(Duration.ofSeconds(random.nextInt(10, 60)), 8 << 10, 64);
      for (Node node : cluster.nodes()) {
        node.crash();
        node.configure(settings);
        node.start();
      }
      for (int i = 0; i < 10; i++) {
        client.persist(Request.start("wait", round + "-" + i, Json.write("ada"), 0));
        Address any = new Address("wait", round + "-" + random.nextInt(i + 1));
        cluster.ask(cluster.node(0), new Request.Purge(any, "")); // It may still be running.
        cluster.time().runFor(random.nextInt(500, 2500));
      }
    }
    nemesis.heal();
    assertThat(cluster.time().runUntil(() -> client.idle() && cluster.healthy(), 120_000)).isTrue();
    cluster.time().runFor(5000);

    for (int left = 1; left > 0; ) {
      int before = compensated();
      cluster.time().runFor(1000);
      long count = countOfCompensated(new Catalog(app));
      left = compensated();
      assertThat(count).isBetween((long) left, (long) before);
    }
  }

  private int compensated() {
    Search search = new Search.Sagas("wait", "", "compensated", Long.MIN_VALUE, Long.MAX_VALUE);
    return cluster.topology().shards().stream()
        .mapToInt(
            shard ->
                client.askOk(new Request.Find(shard.id(), search, "", 1000)).path("sagas").size())
        .sum();
  }

  private long countOfCompensated(Catalog catalog) {
    List<Response> answer = new ArrayList<>();
    Totals.run(
        catalog,
        "wait",
        "it",
        List.of("compensated"),
        (requests, done) -> done.accept(client.ask(requests)),
        answer::add);
    return Json.tree(answer.getFirst().body()).path("count").asLong(-1);
  }

  private void paint(int cards) {
    for (int i = 0; i < cards; i++) {
      Card.Paint paint = new Card.Paint(random.nextInt(1, COLOURS + 1), random.nextInt(5));
      client.persist(client.call("card", "c" + random.nextInt(CARDS), paint));
    }
  }

  private static void restart(Node node, App build) {
    node.crash();
    node.install(build);
    node.start();
  }

  private void deploy(App build) {
    cluster.nodes().forEach(node -> restart(node, build));
    finish();
  }

  private void finish() {
    assertThat(cluster.time().runUntil(() -> client.idle() && cluster.healthy(), 120_000)).isTrue();
    assertThat(new Pace(cluster).drain(Duration.ofMinutes(5))).as(cluster::describe).isTrue();
  }

  private void assertWhole() {
    int cards = 0;
    for (int colour = 1; colour <= COLOURS; colour++) {
      List<String> expected = cardsOf(colour);
      assertThat(keysIn(lookUp(colour))).isNotEmpty().isEqualTo(expected);
      cards += expected.size();
    }
    assertThat(FinalState.count(cluster, Table.INDEX_ENTRY)).isEqualTo(cards);
    assertThat(FinalState.count(cluster, Table.INDEX_POSTED)).isEqualTo(cards);
  }

  private List<String> cardsOf(int colour) {
    List<String> keys = IntStream.range(0, CARDS).mapToObj(i -> "c" + i).sorted().toList();
    List<Card> cards = client.states("card", keys, Card.class);
    return IntStream.range(0, CARDS)
        .filter(i -> cards.get(i).colour() == colour)
        .mapToObj(keys::get)
        .toList();
  }

  private static Lookup.Question question(int colour) {
    return new Lookup.Question("card", "it", List.of(Integer.toString(colour)), false, "", 1000);
  }

  private Response lookUp(int colour) {
    return lookUp(CATALOG, question(colour));
  }

  private Response lookUp(Catalog catalog, Lookup.Question question) {
    List<Response> page = new ArrayList<>();
    Lookup.run(catalog, question, (requests, done) -> done.accept(client.ask(requests)), page::add);
    return page.getFirst();
  }

  private static List<String> keysIn(Response page) {
    assertThat(page.status()).as(new String(page.body(), UTF_8)).isEqualTo(200);
    return Json.tree(page.body()).path("objects").findValuesAsString("key");
  }
}
