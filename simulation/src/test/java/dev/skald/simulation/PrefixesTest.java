package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Settings;
import dev.skald.core.request.FeedCursor;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.request.Search;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.Sim;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every route finds a key that is placed by its prefix, and no build can move it. */
public class PrefixesTest {
  public record Note(int count) {
    /** Counts itself, and then once more by an event and once by a saga. */
    @Exposed
    public record Open() implements Event<Note> {
      @Override
      public Note apply(Note note, Turn<Note> turn) {
        turn.send(new Count(), turn.key());
        turn.start(FILING, turn.key(), turn.key());
        turn.schedule("later", turn.now().plus(Duration.ofDays(900)), new Count());
        return new Note(note.count + 1);
      }
    }

    public record Count() implements Event<Note> {
      @Override
      public Note apply(Note note, Turn<Note> turn) {
        return new Note(note.count + 1);
      }
    }

    public record Stamp() implements Step<Note> {
      @Override
      public Note apply(Note note, Turn<Note> turn) {
        return new Note(note.count + 1);
      }

      @Override
      public Note undo(Note note, Turn<Note> turn) {
        return new Note(note.count - 1);
      }
    }
  }

  private static final Saga<String, Void> FILING =
      Saga.of(
          "filing",
          String.class,
          plan -> plan.step("stamp", (key, done) -> new Note.Stamp().to(key)));
  private static final App PLAIN = App.named("notes").object("note", new Note(0)).saga(FILING);
  private static final App PREFIXED = PLAIN.placeByPrefix("note").placeByPrefix("filing");
  private static final List<String> KEYS =
      IntStream.range(0, 24).mapToObj(i -> "c" + i / 3 + ":" + i).toList();

  private static Cluster start(App app, int nodes) {
    Cluster cluster = new Cluster(app, new Layout(nodes, 1, 3, Settings.DEFAULT), 1, null);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
    return cluster;
  }

  private static Request open(String key) {
    return Client.call("note", key, new Note.Open(), "once");
  }

  @Test
  void aKeyLivesBesideItsPrefix() {
    Topology topology = Topology.even(12, 36);
    for (int i = 0; i < 1000; i++) {
      int ofPrefix = new Address("wallet", "é" + i).hash();
      assertThat(topology.ordinalOf(Address.byPrefix("order", "é" + i + ":a:b").hash()))
          .isEqualTo(topology.ordinalOf(ofPrefix));
      assertThat(Address.byPrefix("order", "é" + i).hash()).isEqualTo(ofPrefix);
    }
    assertThat(Address.byPrefix("order", "c1:7").hash())
        .as("stored rows rest on it")
        .isEqualTo(370384414);
  }

  @Test
  void everyRouteFindsItBeforeAndAfterSplitsAndRestarts() {
    Cluster cluster = start(PREFIXED, 3);
    Client client = new Client(cluster);
    Search changes = new Search.Changes("note");
    List<Request> feeds = new ArrayList<>();
    for (ShardSpec shard : cluster.topology().shards()) {
      var now =
          new Request.Find(
              shard.id(), changes, FeedCursor.at(shard.id(), shard.end(), 0).encode(), 1);
      String cursor = client.askOk(now).path("next").path(0).asString();
      feeds.add(new Request.Find(shard.id(), changes, cursor, 1000));
    }
    KEYS.forEach(key -> client.askOk(open(key)));
    cluster.time().runFor(1000);
    assertThat(feeds.stream().mapToInt(feed -> client.askOk(feed).path("entries").size()).sum())
        .isEqualTo(3 * KEYS.size());

    for (ShardSpec shard : List.copyOf(cluster.topology().shards())) {
      new Reshaper(cluster).split(shard);
      cluster.time().runFor(7000);
    }
    cluster.nodes().forEach(Node::crash);
    cluster.nodes().forEach(Node::start);
    cluster.time().runUntil(cluster::healthy, 60_000);

    assertThat(cluster.topology().shards()).hasSize(6);
    for (String key : KEYS) {
      client.askOk(open(key));
      client.askOk(Request.start("filing", key, Json.write(key), 1000));
      assertThat(client.state("note", key, Note.class).count()).isEqualTo(3);
      assertThat(client.askOk(Request.journal("note", key, "", 10)).path("entries")).hasSize(3);
      Search schedules = new Search.Schedules("note", key);
      assertThat(client.askOk(new Request.Find(0, schedules, "", 10)).path("schedules")).hasSize(1);
    }
    List<String> listed = new ArrayList<>();
    for (ShardSpec shard : cluster.topology().shards()) {
      var all = new Request.Find(shard.id(), new Search.Objects("note", "", false, false), "", 100);
      client.askOk(all).path("objects").forEach(row -> listed.add(row.path("key").asString()));
    }
    assertThat(listed).containsExactlyInAnyOrderElementsOf(KEYS);
  }

  @Test
  void stepsApplyOnceUnderFaults() {
    Sim.explore(
        5,
        () -> PREFIXED,
        sim -> {
          KEYS.stream()
              .map(key -> sim.start(FILING, key, "c1:x"))
              .toList()
              .forEach(run -> run.await());
          assertThat(sim.state(Note.class, "c1:x").count()).isEqualTo(KEYS.size());
        });
  }

  @Test
  void anUpgradeThatChangesAPlacementIsRefusedEvenIfForced() throws Refusal {
    Sim plain = Sim.of(PLAIN);
    plain.send(new Note.Open(), "c1:1");
    assertThatThrownBy(() -> plain.upgrade(PLAIN.placeByPrefix("filing")))
        .hasMessageContaining("It places filing by prefix, and this cluster by whole key");
    assertThatThrownBy(() -> Sim.of(PREFIXED).forceDeploy(PLAIN))
        .hasMessageContaining("It places note by whole key, and this cluster by prefix");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aNodeThatChangesAPlacementDoesNotStart(int nodes) {
    Node node = start(PLAIN, nodes).node(nodes - 1);
    node.crash();
    node.install(PREFIXED);
    assertThatThrownBy(node::start).hasMessageContaining("It places note by prefix");
  }

  @Test
  void nodesThatHaveNotHeardOfThePlacementsServeNothingUnderOthers() {
    Cluster cluster = start(PLAIN, 3);
    KEYS.forEach(key -> cluster.ask(cluster.node(0), open(key)));
    List<Node> nodes = IntStream.range(0, 3).mapToObj(cluster::node).toList();
    nodes.forEach(Node::crash);
    for (Node node : nodes) {
      node.disk().putMap(new byte[0]);
      node.install(PREFIXED);
      node.start();
    }
    List<Response> answers = new ArrayList<>();
    KEYS.forEach(key -> nodes.getFirst().submit(List.of(open(key)), answers::addAll));

    assertThatThrownBy(() -> cluster.time().runFor(10_000))
        .hasStackTraceContaining("It places note by prefix")
        .hasStackTraceContaining("StoredPlacements");
    assertThat(answers).noneMatch(answer -> answer.code().succeeded());
  }

  @Test
  void aNodeThatLacksANewTypeMakesNoSecondObjectUnderItsKey() {
    Cluster cluster = start(App.named("notes"), 3);
    for (Node node : List.of(cluster.node(1), cluster.node(2))) {
      node.crash();
      node.install(PREFIXED);
      node.start();
      cluster.time().runUntil(cluster::healthy, 60_000);
    }
    cluster.time().runFor(60_000);

    assertThat(KEYS.stream().map(key -> cluster.ask(cluster.node(0), open(key)).code()))
        .contains(ResultCode.BUSY)
        .noneMatch(ResultCode::succeeded);
  }

  @Test
  void aMisspeltTypeIsRefused() {
    assertThatThrownBy(() -> Sim.of(PLAIN.placeByPrefix("notes")))
        .hasMessageContaining("no object type or saga notes");
  }
}
