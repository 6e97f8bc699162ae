package dev.skald.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Order;
import dev.skald.core.directory.Overview;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An operator who adds, drains and removes nodes, through any node that is up. */
public final class Reshaper {
  private static final long LOOK_MILLIS = 500;

  private final Cluster cluster;
  private final RandomGenerator random;

  private @Nullable Node entrance;

  public Reshaper(Cluster cluster) {
    this.cluster = cluster;
    random = cluster.newRandom();
  }

  /** From now on it asks only that node. */
  public void goThrough(Node node) {
    entrance = node;
  }

  /** Asks for one more node, and starts it if the directory's answer arrives. */
  public void add() {
    add(false);
  }

  /** Likewise, as a router or not. */
  public void add(boolean router) {
    int index = cluster.nodes().size();
    NodeSpec spec = cluster.describe(index);
    String zone = spec.zone().isEmpty() ? "" : ",\"zone\":\"" + spec.zone() + "\"";
    String body =
        "{\"peer\":\"%s\",\"http\":\"%s\",\"machine\":\"%s\"%s%s}"
            .formatted(
                spec.peer(), spec.http(), spec.machine(), zone, router ? ",\"router\":true" : "");
    send(
        Request.cluster("add", spec.name(), body.getBytes(UTF_8)),
        response -> {
          if (response.status() == 200 && cluster.nodes().size() == index) {
            cluster.addNode();
          }
        });
  }

  /** Asks for a node to drain, to be removed or to be activated, whatever comes of it. */
  public void tell(String verb, Node node) {
    send(Request.cluster(verb, node.toString(), Bytes.EMPTY), response -> {});
  }

  /** Asks for so many copies of each shard, whatever comes of it. */
  public void keep(int copies) {
    send(Request.cluster("replicas", Integer.toString(copies), Bytes.EMPTY), response -> {});
  }

  /** Asks for leaders to be at home in these zones, whatever comes of it. */
  public void moveHome(List<String> zones) {
    String verb = zones.isEmpty() ? "clear-home" : "home";
    send(Request.cluster(verb, String.join(",", zones), Bytes.EMPTY), response -> {});
  }

  /**
   * Orders a shard to some other place, as a deposed or confused directory might. Gives nothing if
   * no node is outside it.
   */
  Optional<Order> misdirect() {
    List<ShardSpec> shards = cluster.topology().shards();
    ShardSpec shard = shards.get(random.nextInt(shards.size()));
    List<Node> outside =
        cluster.nodes().stream().filter(node -> !shard.nodes().contains(node.index())).toList();
    if (outside.isEmpty()) {
      return Optional.empty();
    }
    List<Integer> nodes = new ArrayList<>(shard.nodes());
    nodes.set(random.nextInt(nodes.size()), outside.get(random.nextInt(outside.size())).index());
    Collections.shuffle(nodes, random);
    Order order = new Order(shard.id(), shard.epoch(), nodes);
    give(shard, order);
    return Optional.of(order);
  }

  /** Orders a shard to split. Its leader declines if it is not ready. */
  public void split(ShardSpec shard) {
    give(shard, new Order(shard.id(), shard.epoch(), List.of()));
  }

  private void give(ShardSpec shard, Order order) {
    cluster.trace().note(order::toString);
    shard.nodes().stream()
        .map(cluster::node)
        .filter(Node::up)
        .forEach(node -> node.host().carryOut(order));
  }

  /** Lets time pass until the directory answers, or gives nothing if it does not. */
  public Optional<Overview> look() {
    return lookThrough(anyNode());
  }

  /** As {@link #look}, but asks that node. */
  public Optional<Overview> lookThrough(Node node) {
    Response response = cluster.ask(node, Request.cluster("list", "", Bytes.EMPTY));
    return response.status() == 200
        ? Optional.of(Json.read(response.body(), Overview.class))
        : Optional.empty();
  }

  /** Lets time pass until the directory has had nothing to do for a while. Says if it came to. */
  public boolean settle(long limitMillis) {
    long end = cluster.time().micros() + limitMillis * 1000;
    int calm = 0;
    while (calm < 4 && cluster.time().micros() < end) {
      calm = look().filter(Overview::idle).isPresent() ? calm + 1 : 0;
      cluster.time().runFor(LOOK_MILLIS);
    }
    return calm == 4;
  }

  private void send(Request request, Consumer<Response> done) {
    anyNode().submit(List.of(request), responses -> done.accept(responses.getFirst()));
  }

  private Node anyNode() {
    if (entrance != null) {
      return entrance;
    }
    List<Node> up = cluster.nodes().stream().filter(Node::up).toList();
    return up.isEmpty() ? cluster.node(0) : up.get(random.nextInt(up.size()));
  }
}
