package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Message;
import dev.skald.api.Saga;
import dev.skald.core.channel.Addressee;
import dev.skald.core.channel.Lane;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.shard.ShardStatus;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.simulation.check.FinalState;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Lab;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.lab.Trip;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Operator;
import dev.skald.simulation.load.Provider;
import dev.skald.simulation.load.TripLoad;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.Snapshot;
import dev.skald.testkit.cluster.Timeline;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Stock;
import dev.skald.tidewell.Wallet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A cluster whose faults a test scripts. Shards are named by their place, from 0. */
final class Stage {
  static final Duration RETENTION = Duration.ofHours(1);

  private static final int SEEDS = 5;

  final World world;
  final Cluster cluster;
  final Client client;
  final Timeline time;
  final Network network;
  final Provider provider;
  final List<String> trace = new ArrayList<>();

  private Stage(Layout layout, long seed, int format) {
    world = World.found(layout, seed, 0, app -> app, trace::add);
    if (format < Format.newest()) {
      world.cluster().nodes().forEach(node -> ReleaseRoll.restartOn(format, node));
    }
    world.awaitHealth();
    cluster = world.cluster();
    client = world.client();
    time = world.time();
    network = cluster.network();
    provider = world.provider();
  }

  /** Plays the script under a few seeds, which vary all that it leaves open. */
  static void play(int shards, Consumer<Stage> script) {
    play(threeNodes(shards), script);
  }

  static void play(Layout layout, Consumer<Stage> script) {
    for (long seed = 1; seed <= SEEDS; seed++) {
      play(layout, seed, script);
    }
  }

  static void play(Layout layout, long seed, Consumer<Stage> script) {
    play(new Stage(layout, seed, Format.newest()), seed, script);
  }

  /** As {@link #play}, on nodes that know no later format. */
  static void playInFormat(int format, Layout layout, Consumer<Stage> script) {
    for (long seed = 1; seed <= SEEDS; seed++) {
      play(new Stage(layout, seed, format), seed, script);
    }
  }

  private static Layout threeNodes(int shards) {
    return new Layout(3, 2, shards, new Settings(RETENTION, 4 << 10, 8));
  }

  private static void play(Stage stage, long seed, Consumer<Stage> script) {
    try {
      script.accept(stage);
    } catch (RuntimeException | AssertionError e) {
      List<String> last =
          stage.trace.subList(Math.max(0, stage.trace.size() - 40), stage.trace.size());
      throw new AssertionError("Seed " + seed + " failed after:\n" + String.join("\n", last), e);
    }
  }

  int id(int shard) {
    return cluster.topology().shards().get(shard).id();
  }

  /** An unused key that falls on that shard for each of the types. */
  String keyOn(int shard, String... types) {
    while (true) {
      String key = client.newName(types[0]);
      if (Stream.of(types)
          .allMatch(type -> cluster.topology().ordinalOf(new Address(type, key).hash()) == shard)) {
        return key;
      }
    }
  }

  Node leader(int shard) {
    Map<Integer, ShardStatus> seen = new HashMap<>();
    await(
        () -> {
          seen.putAll(cluster.leaders());
          return seen.containsKey(id(shard));
        });
    return cluster.node(seen.get(id(shard)).leader());
  }

  List<Node> others(Node node) {
    return cluster.nodes().stream().filter(other -> other.index() != node.index()).toList();
  }

  /** Catches one channel's parcels. */
  Network.Trap trap(int fromShard, int toShard, Lane lane) {
    return network.trap(
        frame -> {
          Input in = Frames.open(frame.bytes());
          in.skip(1);
          return frame.kind() == Frames.Kind.PARCEL
              && in.i32() == id(toShard)
              && in.i32() == id(fromShard)
              && Addressee.read(in).lane() == lane;
        });
  }

  void blackout() {
    cluster.nodes().forEach(Node::losePower);
    cluster.nodes().forEach(Node::start);
    world.awaitHealth();
  }

  /** Lets up to two minutes pass. */
  void await(BooleanSupplier condition) {
    long end = time.micros() + 120_000_000;
    while (!condition.getAsBoolean()) {
      assertThat(time.micros()).as("the time spent waiting").isLessThan(end);
      time.runFor(50);
    }
  }

  /** Lets all work end, and checks that replicas agree and that nothing is left behind. */
  void finish() {
    world.awaitHealth();
    time.awaitArrivals();
    assertThat(new Pace(cluster).drain(Duration.ofMinutes(10))).as(cluster.describe()).isTrue();
    FinalState.check(cluster);
  }

  long storedRows(int shard, Table table) {
    return leader(shard).disk().rows(id(shard)).keySet().stream()
        .filter(key -> key[0] == table.id())
        .count();
  }

  JsonNode call(String type, String key, Message<?> message) {
    return client.askOk(client.call(type, key, message));
  }

  void start(Saga<?, ?> saga, String id, Object input) {
    client.askOk(Request.start(saga.name(), id, Json.write(input), 0));
  }

  /** Starts a trip whose every step is on one account. */
  void startTrip(String id, String account) {
    start(Trip.DIRECT, id, trip(Trip.Leg.to(account), Trip.Leg.to(account)));
  }

  JsonNode report(Saga<?, ?> saga, String id) {
    return client.askOk(Request.inspect(saga.name(), id));
  }

  String status(Saga<?, ?> saga, String id) {
    return report(saga, id).path("status").asString();
  }

  String awaitEnd(Saga<?, ?> saga, String id) {
    await(() -> status(saga, id).endsWith("ed"));
    return status(saga, id);
  }

  /** All stalled work, as the text that an operator would see. */
  String stalled() {
    StringBuilder all = new StringBuilder();
    for (ShardSpec shard : cluster.topology().shards()) {
      client.askOk(Operator.listStalled(shard)).path("stalled").forEach(all::append);
    }
    return all.toString();
  }

  /** What has taken effect on an account, such as "first" and "undo first". */
  List<String> effects(String account) {
    return TripLoad.linesOf(client, account).stream()
        .map(line -> (line.undo() ? "undo " : "") + line.step())
        .toList();
  }

  List<Integer> marks(String tape) {
    return client.state("tape", tape, Tape.class).marks();
  }

  /** Appends the marks from {@code first} to {@code last}, each a kilobyte of log. */
  void append(String tape, int first, int last) {
    for (int mark = first; mark <= last; mark++) {
      call("tape", tape, new Tape.Append(mark, false, Flaw.NONE, Lab.padding(1000)));
    }
  }

  static List<Integer> upTo(int last) {
    return IntStream.rangeClosed(1, last).boxed().toList();
  }

  static Trip trip(Trip.Leg first, Trip.Leg last) {
    return new Trip(first, List.of(), "", last, Trip.Leg.to(last.account()));
  }

  /** Stocks the shop, and gives a cart of one item, for 100 from the wallet and 900 by card. */
  Checkout cart(String sku, String customer, long balance) {
    call("stock", sku, new Stock.Restock(5));
    if (balance > 0) {
      call("wallet", customer, new Wallet.Deposit(balance));
    }
    return new Checkout(
        customer,
        List.of(new Checkout.Line(sku, 1)),
        100,
        900,
        "ok",
        new Checkout.Address("GB"),
        null);
  }

  Snapshot backUp() {
    try {
      return new Snapshot.Taker(cluster).take();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
